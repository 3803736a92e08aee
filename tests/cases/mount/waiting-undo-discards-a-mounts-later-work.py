"""A `deletions --undo` that waits behind a download destroys work that is done in the mount after it was given.

Ben deletes 25 notes in his mount by mistake, and runs `deletions --undo`. He is also fetching a film with `get`, so the command waits.
Ten seconds later he adds to 25 transcripts and encrypts each in place. The brake holds those. When the film has arrived, the old command
discards them and exits 0. They were never saved.

Right: "an answer settles only changes that were there when you gave it". The encrypted files stay, held or saved.
CONTROL=1 leaves the film out.
"""

import os
import time

import rig
from folders import put
from mounts import agree, mounted, need_fuse
from rig import CONTROL, after, expect, wait_until
from world import World, thread


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        for path in (f"{folder}/{n}.txt" for folder in ("notes", "sources") for n in range(25)):
            put(ana, path, f"This is {path}.\n".encode() * 100)
        with mounted(world, ana) as (ben, place):
            agree(ben, place, ana)
            ben.do("limit", ben.folder, "--down", "1MB")
            if not CONTROL:
                put(ana, "film.mov", os.urandom(40_000_000))
                ana.do("sync")
                ben.do("sync")
                thread(lambda: ben.attempt("get", place / "film.mov", timeout=100))
                wait_until(lambda: any(it.who == "ben" and it.size > 10**6 for it in world.requests), 40, "setting up: the download")

            for note in (place / "notes").iterdir():
                note.unlink()
            wait_until(lambda: after(0.5) and ben.do("deletions", ben.folder)[0]["held_deletions"], 30, "setting up: the brake")
            answers = []
            undoing = thread(lambda: answers.append(ben.attempt("deletions", ben.folder, "--undo", timeout=100)[:2]))
            time.sleep(10)
            work = {place / f"sources/{n}.txt": os.urandom(5000) for n in range(25)}
            for file, data in work.items():
                file.write_bytes(data)
            undoing.join()
            time.sleep(2)

            lost = [file for file, data in work.items() if file.read_bytes() != data]
            figure = f"the command said {answers[0]}; {len(lost)} of his 25 later files are gone"
            expect(not lost, figure)
            return figure
