"""A directory that is made while the watcher's queue overflows is watched afterwards.

Otherwise its edits wait for the next periodic look, up to ten minutes later. CONTROL=1 leaves the overflow out.
"""

import os
import signal
from pathlib import Path

from rig import CONTROL, Rig, bar, present, wait_until


@bar
def check() -> str:
    with Rig() as rig:
        ana = rig.found("ana")
        files = [ana.folder / "a.txt", ana.folder / "b.txt"]
        for file in files:
            file.write_text("note")
        ana.start()
        daemon = present(ana.daemon)

        def is_watched(directory: Path) -> bool:
            infos = (info.read_text() for info in Path(f"/proc/{daemon.pid}/fdinfo").iterdir())
            return any(f" ino:{directory.stat().st_ino:x} " in info for info in infos)

        wait_until(lambda: is_watched(ana.folder), 30, "the folder is watched")
        ana.do("sync")
        daemon.send_signal(signal.SIGSTOP)
        os.waitpid(daemon.pid, os.WUNTRACED)
        for file in files * (1 if CONTROL else int(Path("/proc/sys/fs/inotify/max_queued_events").read_text())):
            os.utime(file)
        (ana.folder / "harbour").mkdir()
        daemon.send_signal(signal.SIGCONT)
        wait_until(lambda: is_watched(ana.folder / "harbour"), 30, "the new directory is watched")
        return "the new directory is watched"
