"""While nobody reads `run`'s output, `cranny lock` never ends and the process is never replaced.

The output of `run` is held up, as by Ctrl-S, a pager or a stalled logger. Syncing goes on. `lock` then
says "Locked" and hangs, and the old process, whose freed memory may hold keys and titles, stays.
SIGTERM does not end it either.

`lock` leaves `run` with no key, and no reader of the log may hold that up. Exits 0 if `lock` ends
within 20 s. With CONTROL=1 the output is read.
"""

import contextlib
import os
import subprocess

import rig
from rig import CONTROL, present
from world import World, thread

FILES, TITLE = 3000, "witness-statement-"


def titles_in_memory(process: subprocess.Popen[bytes]) -> int:
    count = 0
    with (
        contextlib.suppress(PermissionError),
        open(f"/proc/{process.pid}/maps") as maps,
        open(f"/proc/{process.pid}/mem", "rb", 0) as memory,
    ):
        for span, mode, *_ in map(str.split, list(maps)):
            start, end = (int(at, 16) for at in span.split("-"))
            if mode.startswith("rw") and end - start < 1 << 30:
                with contextlib.suppress(OSError):
                    count += os.pread(memory.fileno(), end - start, start).count(TITLE.encode())
    return count


def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0)
        ben = world.join(ana, "ben")
        ben.kill()
        daemon = ben.command("run")
        rig.expect(b"started" in present(daemon.stdout).readline(), "`run` did not start")
        if CONTROL:
            thread(present(daemon.stdout).read)
        for number in range(FILES):
            (ana.folder / f"{TITLE}{number}").write_text(str(number))
        rig.wait_until(lambda: len(ben.names()) == FILES, 90, "the files")
        ben.do("sync")

        lock = ben.command("lock")
        try:
            lock.communicate(timeout=20)
        except subprocess.TimeoutExpired as late:
            raise rig.Short(
                f"`lock` printed {late.stdout!r} and has not ended after 20 s; the memory of `run` holds {titles_in_memory(daemon)} titles"
            ) from None
        rig.expect(lock.returncode == 0, f"`lock` exits {lock.returncode}")
        return f"locked; the memory of `run` holds {titles_in_memory(daemon)} titles"


rig.bar(check)
