"""`recover` takes over a minute when one of three home stores never answers. Each look for something absent waits that store out, once it has not
failed for 15 s.

Right: it waits for that store once. CONTROL=1 has the store hang up.
"""

from copies import keep_signposts
from folders import found
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana, spare = found(world, "ana", world.stores), world.device("spare")
        keep_signposts(world, ana.do("signpost", ana.folder))
        (spare.root / "kit").write_text(world.kit)
        world.stores[0].fail("reset" if CONTROL else "silent")
        began = world.now()
        status = spare.finish(spare.command("recover", "--kit-file", spare.root / "kit", spare.folder))[0]
        took = world.now() - began
        figure = f"`recover` exits {status} after {took:.0f} s"
        expect(status == 0 and took < 45, figure)
        return figure
