"""`--since 14:30`, typed at 14:27, means three minutes from now, so `exposure` reports no change.

docs/guide/folders.md says that it means the last time that the clock showed that, which is yesterday, and
that a moment in the future is refused. Exits 0 if the edit is reported or the time is refused.
CONTROL=1: the time of day is ten minutes ahead.
"""

import time

import rig
from rig import CONTROL


def check() -> str:
    with rig.Rig() as world:
        desktop = world.found("desktop")
        laptop = world.join(desktop, "laptop")
        laptop.write("planted.txt", b"the thief's")
        laptop.do("sync")
        typed = time.strftime("%H:%M", time.localtime(time.time() + (600 if CONTROL else 240)))
        status, reports = desktop.attempt("exposure", "laptop", "--since", typed)
        changed = [change["after"] for report in reports for change in report["changed"]]
        figure = f"at {time.strftime('%H:%M')}, `exposure --since {typed}` exits {status} and reports {changed}"
        rig.expect(status != 0 or changed == ["planted.txt"], figure)
        return figure


rig.bar(check)
