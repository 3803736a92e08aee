"""In a large folder on exFAT, edits that keep size and time are found only a few in each `sync`, which exits 0.

Each pass reads 64 MiB on average. Here that is a fifth of the folder.

Right: `sync` says how much it has not read, `sync --verify` saves them all, and so do as many plain passes as the folder's size takes.
An edit that was found stays known. CONTROL=1: the edits get a new time.
"""

import os
from unittest import mock

import rig
from drives import mounted
from rig import CONTROL

EDITED, BALLAST = 60, 320 << 20
PASSES = BALLAST // (64 << 20) + 1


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

        def edit(text: bytes) -> None:
            rig.after(3)
            ana.do("sync")
            for song in songs:
                before = song.stat()
                with open(song, "r+b") as opened:
                    opened.write(text)
                if not CONTROL:
                    os.utime(song, ns=(before.st_atime_ns, before.st_mtime_ns))

        def have_versions(count: int) -> bool:
            return all(len(ana.do("history", song)) == count for song in songs)

        edit(b"later")
        rig.expect(ana.field("unread_bytes", "sync", "--verify") == 0, "`sync --verify` leaves something unread")
        rig.expect(have_versions(2), "`sync --verify` exits 0 with edits unsaved")

        edit(b"third")
        unread = [ana.field("unread_bytes", "sync") for _ in range(PASSES)]
        rig.expect(all(unread), f"`sync` says that it has read everything: {unread}")
        rig.expect(have_versions(3), f"{PASSES} passes leave edits unsaved")

        edit(b"found")
        answer = world.store.answer
        with mock.patch.object(world.store, "answer", lambda who, verb, *rest: (507, b"") if verb == "PUT" else answer(who, verb, *rest)):
            queued = ana.attempt("sync", "--verify", "--timeout", "20s")[1][0]["queued"]
        rig.expect(queued == EDITED, f"with a full store, {queued} edits are found")
        ana.do("sync")
        rig.expect(have_versions(4), "edits that were found and not saved are forgotten")
        return "each edit was saved"
