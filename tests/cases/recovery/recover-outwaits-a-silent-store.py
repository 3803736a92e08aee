"""`recover` takes a minute to give up on a store that never answers, and shows nothing for the first 20 s.

The kit's file has a signpost. Without one it takes 40 s.

Right: with no `--timeout`, a command gives up on stores that are out after 10 s (docs/reference/commands.md). CONTROL=1 has the store hang up.
"""

from copies import keep_signposts
from folders import found
from rig import CONTROL, NOT_FINISHED, bar, expect
from world import World


@bar
def check() -> str:
    with World(1) as world:
        ana, spare = found(world, "ana", world.stores), world.device("spare")
        keep_signposts(world, ana.do("signpost", ana.folder))
        (spare.root / "kit").write_text(world.kit)
        world.stores[0].fail("reset" if CONTROL else "silent")
        began = world.now()
        status = spare.finish(spare.command("recover", "--kit-file", spare.root / "kit", spare.folder))[0]
        took = world.now() - began
        figure = f"`recover` exits {status} after {took:.0f} s"
        expect(status == NOT_FINISHED and took < 30, figure)
        return figure
