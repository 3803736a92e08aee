"""A large file that is taken out of the folder during its upload is published all the same, if another file takes its name.

Ben copies the uncut `interview.mov`, of 60 MB, into the folder. With a tenth of it sent he sees his mistake, moves it out, and moves
the cut of 200 kB in under that name. The uncut film is sent to its end and saved for everyone, and the cut waits behind it.

Right: the transfer of a file of 16 MiB or more stops when it is deleted or moved out of the folder. The history has only the cut.
CONTROL=1 gives the cut another name.
"""

import os
import time

import rig
from folders import join, put
from lines import Link
from rig import CONTROL, wait_until
from world import World


def check() -> str:
    with World(1) as world:
        ana = world.found("ana", 0)
        ben = join(world, ana, "ben")
        line = Link(world, ben)
        line.up.rate = 2_000_000
        uncut, cut, name = os.urandom(60_000_000), os.urandom(200_000), "cut.mov" if CONTROL else "interview.mov"
        put(ben, "interview.mov", uncut)
        (ben.root / "cut.mov").write_bytes(cut)
        ben.start()
        line.up.wait_for(6_000_000)
        (ben.folder / "interview.mov").rename(ben.root / "uncut.mov")
        (ben.root / "cut.mov").rename(ben.folder / name)
        before = line.up.bytes
        took = wait_until(lambda: rig.after(0.2) and (ana.folder / name).read_bytes() == cut, 90, "the cut")
        line.up.until_quiet()
        ben.do("sync")
        time.sleep(2)
        ana.do("sync")
        versions = [it for it in ana.attempt("history", ana.folder / "interview.mov")[1] if it.get("size") == len(uncut)]
        for version in versions:
            ana.attempt("restore", ana.folder / "interview.mov", "--version", version["version"])
        has_it = (ana.folder / "interview.mov").exists() and (ana.folder / "interview.mov").read_bytes() == uncut
        figure = (
            f"ben sent {(line.up.bytes - before) // 10**6} MB more, the cut took {took:.0f} s, and ana can get the uncut film: {has_it}"
        )
        rig.expect(not has_it, figure)
        return figure


rig.bar(check)
