"""While Cranny is off, Ana wipes a file with zeros, with a tool that puts the time back. It is taken for what a power cut left.

Right: the wiping is saved once she confirms it. CONTROL=1: the file gets a new time.
"""

import os

import rig
from holds import answer
from rig import CONTROL

NAMES = b"the names of the sources\n"


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ana.write("sources.txt", NAMES)
        world.settle(ana)
        file, zeros = ana.folder / "sources.txt", bytes(len(NAMES))
        before = file.stat()
        file.write_bytes(zeros)
        if not CONTROL:
            os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))
        rig.after(1)  # A change in the tick in which `sync` starts is never taken for a remnant.
        world.settle(ana)
        rig.expect(file.read_bytes() == zeros, "the text that Ana wiped is back")
        if not CONTROL:
            answer(ana, "--confirm", "sources.txt")
        rig.expect(file.read_bytes() == zeros and len(ana.do("history", file)) == 2, "the wiping is not saved")
        return "the file stays wiped"
