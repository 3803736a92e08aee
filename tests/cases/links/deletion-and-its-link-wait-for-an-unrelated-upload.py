"""Ben deletes a note of which he has shared a link, and puts a large, unrelated file into the same folder. His line is slow.

That file is taken for the note, edited and renamed. So the deletion waits for the whole upload: Ana keeps the note, and the link
goes on opening it.

Right: the link has ended and Ana's note is gone within 45 s. CONTROL=1 puts that file into another folder.
"""

import os

import rig
from folders import join, opened, put, settle
from rig import CONTROL, after, wait_until
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = world.found("ana", 0)
        ben = join(world, ana, "ben")
        for name in "desk/source.txt", "desk/story.txt", "films/list.txt":
            put(ben, name, name.encode())
        settle(ben, ana)
        link = ben.do("share", ben.folder / "desk/source.txt")[0]["link"]
        ana.start()
        world.bytes_per_s["ben"] = 30_000
        (ben.folder / "desk/source.txt").unlink()
        put(ben, "films/export.txt" if CONTROL else "desk/export.txt", os.urandom(12_000_000))
        ben.start()
        wait_until(lambda: after(2) and not opened(world, link), 45, "the deleted note's link still opens")
        wait_until(lambda: not (ana.folder / "desk/source.txt").exists(), 45, "Ana still has the deleted note")
        return "the deletion goes out"
