"""Ben ignores `*.wav`. A copy that writes `interview.wav.filepart` first, as WinSCP does, is under way during a `sync`.

Right: none of those bytes reach Ana. CONTROL=1 writes in place.
"""

import rig
from folders import found, join, put, tree
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        put(ben, ".crannyignore", b"*.wav\n")
        put(ben, "interview.wav" if CONTROL else "interview.wav.filepart", b"SECRET")
        for device in ben, ana:
            device.do("sync")
        expect(not tree(ana), f"Ana has {tree(ana)}")
        return "nothing that is ignored left the laptop"
