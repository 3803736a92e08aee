"""`cranny share public/report.bin` publishes `private/notes.bin`, which was once its conflict copy.

A conflict copy is moved to a private folder and edited there. No conflict shows any more. Somebody then
shares the public file. The link gives the private file, and is tied to its folder.

Right: the link gives the bytes of `public/report.bin`.
CONTROL=1: there is no conflict, and the private file is an ordinary one.
"""

import os

import rig
from folders import opened, put, settle
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0)
        ben = world.join(ana, "ben")
        put(ana, "public/report.bin", b"\0first draft")
        settle(ana, ben)
        ben.kill()
        put(ana, "public/report.bin", b"\0ana's draft")
        ana.do("sync")
        put(ben, "public/other.bin" if CONTROL else "public/report.bin", b"\0ben's draft")
        settle(ben, ana)
        others = [name for name in os.listdir(ana.folder / "public") if name != "report.bin"]
        rig.expect(len(others) == 1, f"setting up: beside the report are {others}")
        (ana.folder / "private").mkdir()
        os.rename(ana.folder / "public" / others[0], ana.folder / "private/notes.bin")
        ana.do("sync")
        put(ana, "private/notes.bin", b"\0the source is the deputy mayor")
        settle(ana, ben)
        held = (ana.folder / "public/report.bin").read_bytes()
        got = opened(world, ana.do("share", ana.folder / "public/report.bin")[0]["link"])
        rig.expect(got == held, f"public/report.bin holds {held!r}, and its new link gives {got!r}")
    return "the link gives the file that was named"
