"""`cranny restore FILE --at` deletes another file, in another folder, on every device, and does not say so.

A conflict copy of `desk/report.bin` is moved to `keep/notes.bin`. Later both files are edited, and the report alone
is taken back with `restore desk/report.bin --at`, without `--remove-newer`. It exits 0 and names only the report.
`keep/notes.bin` is gone everywhere, and once the history period is over, compaction destroys its content.

Right: a restore changes only what it was asked to. "No device deletes a file that no user removed."
CONTROL=1: there is no conflict, and `keep/notes.bin` is an ordinary file.
"""

import os
import time

import rig
from folders import put, settle
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0)
        ben = world.join(ana, "ben")
        put(ana, "desk/report.bin", b"\0first draft")
        settle(ana, ben)
        ben.kill()
        put(ana, "desk/report.bin", b"\0ana's draft")
        ana.do("sync")
        put(ben, "desk/other.bin" if CONTROL else "desk/report.bin", b"\0ben's draft")
        settle(ben, ana)
        others = [name for name in os.listdir(ana.folder / "desk") if name != "report.bin"]
        rig.expect(len(others) == 1, f"setting up: beside the report are {others}")
        (ana.folder / "keep").mkdir()
        os.rename(ana.folder / "desk" / others[0], ana.folder / "keep/notes.bin")
        ana.do("sync")
        good = (ana.folder / "desk/report.bin").read_bytes()
        time.sleep(5)
        moment = time.time()
        time.sleep(5)
        notes = b"\0a week of notes"
        put(ana, "keep/notes.bin", notes)
        put(ana, "desk/report.bin", b"\0a bad edit")
        settle(ana, ben)
        said = ana.do("restore", ana.folder / "desk/report.bin", "--at", f"{round(time.time() - moment)}s")
        settle(ana, ben)
        rig.expect((ana.folder / "desk/report.bin").read_bytes() == good, "the report was not restored")
        lacking = [
            it.name
            for it in (ana, ben)
            if not (it.folder / "keep/notes.bin").exists() or (it.folder / "keep/notes.bin").read_bytes() != notes
        ]
        rig.expect(not lacking, f"`restore` said only {said}, and keep/notes.bin is gone from {lacking}")
    return "only the report has changed"
