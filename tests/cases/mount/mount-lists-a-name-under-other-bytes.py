"""A name in a mount holds U+10FFFF, which stands for the stray byte 0xFF. It is listed with that byte, and overwrites the file that has it.

Right: such a name is refused, and any other is listed as it was given.
"""

import errno
import os

import rig
from mounts import agree, error_of, mounted, need_fuse
from rig import expect
from world import World

KEPT = "story-\udcff.txt", "story-\U0010ff00.txt", "story-\U0010ffc3\U0010ffa9.txt"
REFUSED = "story-\U0010ffff.txt", "new-\U0010ff80", "both-\U0010ffff\udcfe"


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            for name in KEPT:
                (place / name).write_bytes(os.fsencode(name))
            for path in (place / name for name in REFUSED):
                for act in path.touch, path.mkdir, path.unlink, lambda path=path: (place / KEPT[1]).rename(path):
                    expect(error_of(act) == errno.EILSEQ, f"{path.name!a} is not refused: the mount lists {os.listdir(place)!a}")
            expect(agree(ben, place, ana) == {name: os.fsencode(name) for name in KEPT}, f"the mount lists {os.listdir(place)!a}")
            return "no name is changed"
