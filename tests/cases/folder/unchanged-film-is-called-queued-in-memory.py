"""On tmpfs, beside `run`, `status` calls each large file queued, even on a device that only fetched it.

That disk's stamps may hide a write, so each look has the file read again, and answers before that is over.
Right: nothing is queued, and what has not been read yet is said to be. A write that the stamp hides is still saved.
"""

import mmap
import os
import tempfile
from pathlib import Path

import rig
from rig import expect, wait_until

SIZE = 30 << 20


@rig.bar
def check() -> str:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as memory, rig.Rig() as world:
        ana = world.device("ana")
        ana.folder = Path(memory, "newsroom")
        ana.write("film.mov", os.urandom(SIZE))
        ana.do("create", ana.folder, "--store", world.store.url, "--staleness", "0s")
        with open(film := ana.folder / "film.mov", "r+b") as opened, mmap.mmap(opened.fileno(), 0) as mapped:
            ana.do("sync")
            mapped[:5] = b"later" if mapped[:5] != b"later" else b"other"
        ana.start()
        wait_until(lambda: len(ana.do("history", film)) == 2, 60, "the hidden write is saved")
        ana.do("sync")
        for _ in range(5):
            status = ana.attempt("status")[1][0]
            expect(status["queued"] == status["fetching"] == 0, f"`status` says {status}")
            rig.after(0.5)
        return "nothing is queued"
