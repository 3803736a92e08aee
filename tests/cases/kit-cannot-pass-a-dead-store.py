"""With one of two stores gone for good, `recover --check` says that the kit works, and `recover` can never finish.

The other store holds everything. A device could go on with `store destroyed`, but that needs a space, and `recover`
needs a put on both stores first. So when a fire takes the computer and the store beside it, nothing is restored,
although it would have been had the space used the far store alone.

Right: the kit restores the space with every device lost (docs/commands.md, recover), or `--check` does not say that it
would. CONTROL=1 has three stores.
"""

from copies import try_kit
from folders import found, put
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(3 if CONTROL else 2) as world:
        ana = found(world, "ana", world.stores)
        put(ana, "story.txt", b"the story")
        ana.do("sync")
        world.stores[0].fail("reset")
        tester = world.device("tester")
        (tester.root / "kit").write_text(world.kit)
        checked = tester.attempt("recover", "--check", "--kit-file", tester.root / "kit", timeout=20)[0]
        status, files, text = try_kit(world, "new", 40)
        figure = f"recover --check exits {checked}; recover exits {status} with {sorted(files)}: {text[:100]!r}"
        expect(files or checked != 0, figure)
        return figure
