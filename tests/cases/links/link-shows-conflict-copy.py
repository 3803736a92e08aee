"""A link shows another file: the conflict copy of the shared one, and whatever that becomes.

Two people change a shared file at once, so a conflict copy appears beside it. One of them keeps that
copy as `notes.bin` and writes private notes in it. Nobody shares `notes.bin`. The link to `report.bin`
now gives the notes, and goes on giving them after `report.bin` is edited.

Right: the link gives the bytes of `report.bin`, or nothing, and never those of `notes.bin`.
CONTROL=1: the two changes are made one after the other, and `notes.bin` is a plain copy.
"""

import os
import time

import rig
from folders import opened, put, settle
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0)
        ben = world.join(ana, "ben")
        put(ana, "report.bin", b"\0first draft")
        settle(ana, ben)
        link = ana.do("share", "--follow", ana.folder / "report.bin")[0]["link"]
        ben.kill()
        put(ana, "report.bin", b"\0ana's draft")
        ana.do("sync")
        if CONTROL:
            ben.do("sync")
        put(ben, "report.bin", b"\0ben's draft")
        settle(ben, ana)
        if CONTROL:
            put(ana, "notes.bin", b"\0ana's draft")
        else:
            copies = [name for name in ana.names() if name != "report.bin"]
            rig.expect(len(copies) == 1, f"setting up: no conflict copy among {ana.names()}")
            os.rename(ana.folder / copies[0], ana.folder / "notes.bin")
        ana.do("sync")
        secret = b"\0private notes: the source is the deputy mayor"
        put(ana, "notes.bin", secret)
        ana.do("sync")
        put(ana, "report.bin", b"\0final draft")
        settle(ana, ben)
        shared = [it["path"] for it in ana.do("status")[0]["links"]]
        for _ in range(10):
            got = opened(world, link)
            rig.expect(got != secret, f"the link to report.bin gives notes.bin: {got!r}; status lists links to {shared}")
            time.sleep(1)
        rig.expect(got in (None, b"\0final draft"), f"the link to report.bin gives {got!r}")
    return "the link shows only the file that was shared"
