"""`cranny restore FILE --version` removes FILE from every device, if its old conflict copy was kept under another name.

A conflict copy of `report.bin` is renamed to `notes.bin` and edited. `restore report.bin --version` then asks for the
first draft. That looks like no change since the conflict, so the two files are merged into `notes.bin`. The command
exits 1 with "no document at report.bin", and `report.bin` is gone everywhere.

Right: `report.bin` holds the first draft, and `notes.bin` is as it was.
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
        first, notes = b"\0first draft", b"\0some notes"
        put(ana, "report.bin", first)
        settle(ana, ben)
        version = ana.do("history", ana.folder / "report.bin")[0]["version"]
        ben.kill()
        put(ana, "report.bin", b"\0ana's draft")
        ana.do("sync")
        put(ben, "other.bin" if CONTROL else "report.bin", b"\0ben's draft")
        settle(ben, ana)
        others = [name for name in ana.names() if name != "report.bin"]
        rig.expect(len(others) == 1, f"setting up: beside the report are {others}")
        os.rename(ana.folder / others[0], ana.folder / "notes.bin")
        ana.do("sync")
        put(ana, "notes.bin", notes)
        settle(ana, ben)
        status, _, text = ana.attempt("restore", ana.folder / "report.bin", "--version", version)
        settle(ana, ben)
        for device in (ana, ben):
            held = {name: (device.folder / name).read_bytes() for name in device.names()}
            rig.expect(
                held == {"report.bin": first, "notes.bin": notes},
                f"`restore` exits {status} ({text[:50]!r}), and {device.name} holds {held}",
            )
    return "the first draft is back, beside the notes"
