"""`cranny lock` says "Locked" and exits 0, but the process that did `run`'s work is not replaced.

If another command was going when `run` started, here a waiting `pair`, that process holds the spaces.
It keeps their titles in its memory after the lock. This needs the right to read a process's memory.
Exits 0 if no process of the device holds a title. CONTROL=1: `run` is started first.
"""

import contextlib
import subprocess
import time

import rig
from rig import CONTROL, present


def titles_in(pid: int, title: bytes) -> int:
    found = 0
    with contextlib.suppress(PermissionError), open(f"/proc/{pid}/mem", "rb", 0) as memory, open(f"/proc/{pid}/maps") as maps:
        for span, mode, *_ in map(str.split, maps):
            low, high = (int(edge, 16) for edge in span.split("-"))
            if mode.startswith("rw") and high - low < 1 << 31:
                with contextlib.suppress(OSError, OverflowError):
                    memory.seek(low)
                    found += memory.read(high - low).count(title)
    return found


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ana.write("the-informant.txt", b"who told us")
        ana.do("sync")
        if CONTROL:
            ana.start()
            time.sleep(2)
        with subprocess.Popen(
            ana.argv("pair", "--into", world.root / "paired"), env=ana.env, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
        ) as waiting:
            try:
                present(waiting.stdout).readline()
                if not CONTROL:
                    ana.start()
                time.sleep(3)
                ana.do("ls", ana.folder)
                status, _ = ana.attempt("lock")
                time.sleep(2)
                titles = sum(titles_in(it.pid, b"the-informant") for it in (waiting, present(ana.daemon)) if it.poll() is None)
            finally:
                waiting.kill()
        figure = f"lock exits {status}; titles in memory afterwards: {titles}"
        rig.expect(status != 0 or not titles, figure)
        return figure


rig.bar(check)
