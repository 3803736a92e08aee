"""The kit is used twice. One home misses the first time, another goes back to a backup from before it, and the third is out the second time.

The two that answer hold just what they would if the kit had never been used, so the second recovery split the space.

Right: `recover` asks whether the kit was used before, and then waits for that home. CONTROL=1 has every home up.
"""

from copies import try_kit
from folders import found, put, tree
from rig import CONTROL, bar, converse, expect, program
from world import World


@bar
def check() -> str:
    with World(3) as world:
        found(world, "ana", world.stores).do("sync")
        witness, restored, absent = world.stores
        disk = restored.disk()
        absent.fail("reset")
        expect(try_kit(world, "first", 60)[0] == 0, "setting up: the kit fails")
        world.devices["first"].do("devices", "--checked")
        put(world.devices["first"], "story.txt", b"the story")
        world.devices["first"].do("sync")
        absent.heal()
        restored.heal(disk)
        second = world.device("second")
        (second.root / "kit").write_text(world.kit)
        words = ["recover", "--kit-file", str(second.root / "kit"), str(second.folder)]
        if not CONTROL:
            witness.fail("reset")
            status, _, said = converse([program("cranny"), "--home", second.home, *words], second.env, "n")
            expect(status == 75 and "first time" in said, f"with a home out, recover exits {status}: {said[-300:]!r}")
            witness.heal()
        second.do(*words, "--used-before")
        expect(tree(second) == {"story.txt": b"the story"}, f"the second recovery has {sorted(tree(second))}")
        return "the second recovery waits, and then goes on from the first"
