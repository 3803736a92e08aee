"""A backup that is slow to write one file, beside `run`, leaves every device with the first half of its old version.

Ben has rewritten a report since Ana's backup. Her folder is lost, and she restores it while `run` goes on. The marker comes
first, so `run` fetches Ben's report. The backup program then writes the old one over it, and stalls halfway. `run` publishes
that half as an edit. The whole old file is then known for a part of the restore, and is replaced by the half.

Right: after a restore, nothing old is published, and later work is fetched again.
CONTROL=1: the backup program writes the file at once.
"""

import os
import random
import shutil
import time

import rig
from disks import run
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        old, new = (b"%PDF" + random.randbytes(size).hex().encode() for size in (100_000, 120_000))
        ben.write("report.pdf", old)
        world.settle(ben, ana)
        backup, report = world.root / "backup", ana.folder / "report.pdf"
        run("cp", "-a", ana.folder, backup)
        ben.write("report.pdf", new)
        world.settle(ben, ana)

        shutil.rmtree(ana.folder)
        ana.start()
        ana.folder.mkdir()
        run("cp", "-a", backup / ".cranny", ana.folder)
        rig.wait_until(lambda: report.read_bytes() == new, 60, "set-up: the report is fetched")
        time.sleep(2)
        if CONTROL:
            ana.stop()
        with report.open("wb", buffering=0) as file:
            file.write(old[: len(old) // 2])
            deadline = time.monotonic() + (0 if CONTROL else 30)
            while time.monotonic() < deadline and ben.tree() == {"report.pdf": new}:
                time.sleep(1)
                ben.attempt("sync")
            file.write(old[len(old) // 2 :])
            file.flush()
            kept = (backup / "report.pdf").stat()
            os.utime(report, ns=(kept.st_atime_ns, kept.st_mtime_ns))
        world.settle(ana, ben)
        names = {new: "ben's version", old: "the old version", old[: len(old) // 2]: "half of the old version"}
        figure = "; ".join(f"{it.name} has { {path: names.get(data) for path, data in it.tree().items()} }" for it in (ana, ben))
        rig.expect(ben.tree().get("report.pdf") == new, figure)
        return figure
