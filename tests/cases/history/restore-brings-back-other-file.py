"""`cranny restore` of a deleted file brings back the bytes of another file, which was once its conflict copy.

A conflict copy of `report.bin` is kept as `notes.bin`, and edited. Later `report.bin` is deleted by mistake.
`restore report.bin` exits 0 and says "restored", and the file now holds the notes.

Right: "with no option, a deleted file comes back as it last was".
CONTROL=1: there is no conflict, and `notes.bin` is an ordinary file.
"""

import os

import rig
from folders import put, settle
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0)
        ben = world.join(ana, "ben")
        put(ana, "report.bin", b"\0first draft")
        settle(ana, ben)
        ben.kill()
        put(ana, "report.bin", b"\0ana's draft")
        ana.do("sync")
        put(ben, "other.bin" if CONTROL else "report.bin", b"\0ben's draft")
        settle(ben, ana)
        others = [name for name in ana.names() if name != "report.bin"]
        rig.expect(len(others) == 1, f"setting up: beside the report are {others}")
        os.rename(ana.folder / others[0], ana.folder / "notes.bin")
        ana.do("sync")
        put(ana, "notes.bin", b"\0some notes")
        settle(ana, ben)
        last = (ana.folder / "report.bin").read_bytes()
        (ana.folder / "report.bin").unlink()
        ana.do("sync")
        ana.do("restore", ana.folder / "report.bin")
        got = (ana.folder / "report.bin").read_bytes()
        rig.expect(got == last, f"report.bin last held {last!r}, and `restore` brought back {got!r}")
    return "the file came back as it last was"
