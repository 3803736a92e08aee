"""`cranny restore` of a deleted file brings back a different document's text, and exits 0.

Last week's `report.txt` was filed as `week-1.txt`. This week's `report.txt` is deleted by mistake.
Someone then mends a typo in `week-1.txt`. `cranny restore report.txt` says "Restored", and makes a
copy of `week-1.txt` with bytes that `report.txt` never had. Right: it comes back "as it last was".
CONTROL=1 leaves `week-1.txt` alone.
"""

import time

import rig
from rig import CONTROL

LAST = b"the report of week 2\n"


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        report = ana.folder / "report.txt"

        def save() -> None:
            ana.do("sync")
            time.sleep(1.1)

        ana.write("report.txt", b"teh report of week 1\n")
        save()
        report.rename(ana.folder / "week-1.txt")
        save()
        ana.write("report.txt", LAST)
        save()
        report.unlink()
        save()
        if not CONTROL:
            ana.write("week-1.txt", b"the report of week 1, mended\n")
            save()

        status, _ = ana.attempt("restore", report)
        figure = f"`restore` exits {status}; report.txt holds {ana.tree().get('report.txt')}"
        rig.expect(ana.tree().get("report.txt") == LAST, figure)
        return figure


rig.bar(check)
