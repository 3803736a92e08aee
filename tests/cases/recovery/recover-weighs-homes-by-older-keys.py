"""`recover --check` says that a recovery would wait for a dead store, and `recover` goes ahead without a question.

One home misses a change of keys, and comes back. Another then dies. The check discounts the home that lacks the newest marker.
The recovery makes that test with the oldest keys that it finds, so it cannot tell a home that went back to that time either.

Right: the two make the same test (docs/reference/commands.md, recover). CONTROL=1 has no home miss the change.
"""

from copies import try_kit
from folders import found, join, put
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        join(world, ana, "bea")
        put(ana, "story.txt", b"the story")
        ana.do("sync")
        if not CONTROL:
            world.stores[2].fail("reset")
        ana.attempt("role", ana.folder, "bea", "read-only", timeout=20)
        world.stores[2].heal()
        world.stores[0].fail("reset")
        spare = world.device("spare")
        (spare.root / "kit").write_text(world.kit)
        checked, _, advice = spare.attempt("recover", "--check", "--kit-file", spare.root / "kit", timeout=20)
        status, _, _ = try_kit(world, "new", 40)
        figure = f"--check exits {checked}, and recover {status}: {advice[-250:]!r}"
        expect(checked == status, figure)
        return figure
