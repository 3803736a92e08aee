"""Ben renames a very large folder in his mount, and then writes a note. Neither is ever saved.

A mount puts up to 5,000 renames into one save, whatever they come to. If its manifest is over 32 MiB it is refused, and the same
save is tried again for ever, with every later small file in it. In life that takes about 600 GB in one folder, at 43 bytes for each
chunk. To be quick, this case fills the manifest by giving 4,600 databases and their logs long paths.
Right: the note and the rename reach a colleague.
CONTROL=1 renames a folder with half of those files.
"""

import os

import rig
from folders import found, join, put
from mounts import mounted, need_fuse
from rig import CONTROL, expect
from world import World

DATABASES = 4600
DEEP = "/".join(["d" * 250] * 15)


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        cat = join(world, ana, "cat", (), ["--names-only"])
        for number in range(DATABASES):
            path = f"archive/{number % 2}/{number}.db"
            put(ana, path, b"SQLite format 3\0" + os.urandom(496))
            put(ana, f"{path}-wal", b"\x37\x7f\x06\x82" + os.urandom(60))
        ana.do("sync", timeout=300)
        with mounted(world, ana) as (ben, place):
            ben.do("sync", timeout=300)
            (place / DEEP).mkdir(parents=True)
            (place / ("archive/0" if CONTROL else "archive")).rename(place / DEEP / "archive")
            (place / "a-note.txt").write_text("Call the lawyer.")
            ben.do("sync", timeout=300)
            cat.do("sync", timeout=300)
            paths = [line["path"] for line in cat.do("ls", cat.folder, timeout=300)]
            moved = sum(path.startswith(f"{DEEP}/archive/") and ".db" in path for path in paths)
            expect("a-note.txt" in paths, "the note has not arrived")
            expect(moved == DATABASES * (1 if CONTROL else 2), f"only {moved} files have moved")
            return "the note and the rename are saved"
