"""The stores turn staler than was declared, 8 s for 1 s, and a laptop boots for the second time since it joined.

Right: its next file still arrives, if late. CONTROL=1 starts it again without a boot.
"""

import rig
from folders import join, put, tree
from rig import CONTROL
from world import Device, World


def boot(device: Device) -> None:
    """A home whose lock file is new takes the same steps as one that has booted."""
    (device.home / "lock").unlink()


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 1)
        ben = join(world, ana, "ben")
        boot(ben)
        put(ben, "monday", b"first")
        ben.do("sync")
        world.degrade(0, 8, worst=True)
        if not CONTROL:
            boot(ben)
        put(ben, "tuesday", b"second")
        ben.start()
        rig.wait_until(lambda: "tuesday" in tree(ana), 120, "the file never arrives")
    return "the file arrives"
