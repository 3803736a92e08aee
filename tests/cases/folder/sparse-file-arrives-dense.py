"""Disk images and other sparse files must take no more room on a colleague's disk than their data needs, also after an edit."""

import filecmp
import os

import rig

MB = 1 << 20
# Each file's size, and the places and lengths of its data.
FILES = {
    "disk.img": (200 * MB, [(5, 1000), (90 * MB + 7, 2 * MB)]),
    "half.img": (40 * MB, [(20 * MB, 20 * MB)]),
    "small.img": (6 * MB + 1, [(MB, 100)]),
    "blank.img": (20 * MB, []),
}


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        for mode in "wb", "r+b":
            for name, (size, pieces) in FILES.items():
                with open(ana.folder / name, mode) as file:
                    file.truncate(size)
                    for offset, length in pieces:
                        os.pwrite(file.fileno(), os.urandom(length), offset)
            world.settle(ana, ben)
            for name in FILES:
                hers, his = ((device.folder / name).stat().st_blocks * 512 for device in (ana, ben))
                rig.expect(filecmp.cmp(ana.folder / name, ben.folder / name, shallow=False), f"{name} differs")
                rig.expect(his < hers + 2 * MB, f"{name} takes {hers} bytes on ana's disk, and {his} on ben's")
        return "the holes arrived"
