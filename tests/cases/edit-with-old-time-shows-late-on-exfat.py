"""In a large folder on exFAT, edits that keep size and time are found only a few in each `sync`, which exits 0.

Each pass reads about 64 MiB, drawn at random. Here that is a fifth of the folder, so it never draws all the edited files.

Right: `sync` saves them all. CONTROL=1: the edits get a new time.
"""

import os

import rig
from drives import mounted
from rig import CONTROL

EDITED, BALLAST = 60, 320 << 20


@rig.bar
def check() -> str:
    with rig.Rig() as world, mounted("exfat", world.root / "drive", "400M") as drive:
        ana = world.device("ana")
        ana.folder = drive.place / "newsroom"
        ana.write("film.bin", bytes(BALLAST))
        for number in range(EDITED):
            ana.write(f"song-{number}", b"first")
        rig.after(3)  # A stamp as young as the drive's tick is not trusted anyway.
        ana.do("create", ana.folder, "--store", world.store.url, "--staleness", "0s")
        ana.do("sync")
        songs = list(ana.folder.glob("song-*"))
        for song in songs:
            before = song.stat()
            with open(song, "r+b") as opened:
                opened.write(b"later")
            if not CONTROL:
                os.utime(song, ns=(before.st_atime_ns, before.st_mtime_ns))
        ana.do("sync")
        rig.expect(all(len(ana.do("history", song)) == 2 for song in songs), "`sync` exits 0 with edits unsaved")
        return "each edit was saved"
