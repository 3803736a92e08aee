"""In a folder of over 5,000 files under `cranny run`, `status` says SAFE of an edit that is not saved.

A program writes to a file through a memory map, flushes it, and keeps it open, as LMDB and some editors
of large files do. The kernel stamps the file's time, so any look finds the edit, but it sends no event.
`status` trusts the watcher and does not look. Right: it never says SAFE before the stores have the edit.
CONTROL=1 uses a folder of 4,000 files.
"""

import mmap
import signal
import time

import rig
from rig import CONTROL


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben", "--names-only")
        for n in range(4000 if CONTROL else 5200):
            ana.write(f"archive/{n % 50}/{n}.txt", b"x")
        file = ana.folder / "notes.mdb"
        file.write_bytes(b"a" * 8192)
        ana.do("sync")
        with open(file, "r+b") as opened, mmap.mmap(opened.fileno(), 0) as memory:
            ana.start()
            time.sleep(4)
            before = file.stat().st_mtime_ns
            memory[:8] = b"new work"
            memory.flush()
            rig.expect(file.stat().st_mtime_ns != before, "this disk did not stamp the write")
            time.sleep(3)
            state = ana.field("state", "status")
            ana.stop(signal.SIGKILL)
        ben.do("sync")
        ben.do("get", ben.folder / file.name)
        is_saved = ben.tree()[file.name] == file.read_bytes()
        figure = f"3 s after the edit `status` is {state}; the edit is in the space: {is_saved}"
        rig.expect(is_saved or state not in ("in-sync", "fetching"), figure)
        return figure


rig.bar(check)
