"""Encrypted copies of 25 stories are saved in Ben's mount. With the store out, a program runs `mv f f.orig; mv f.enc f`, and later `rm *.orig`.

Each move is let pass because its story "lives on" as `f.orig`. That verdict stands when those are removed, and removing a file that
was never saved under its name counts as no deletion. Neither brake sees anything.

Right: that is held, and `--undo` brings the stories back. CONTROL=1 removes each `f.orig` at once.
"""

import os
import time

import rig
from folders import put, tree
from mounts import agree, mounted, need_fuse
from rig import CONTROL, expect
from world import World

STORIES = {f"{number}.txt": b"story number %d goes on\n" % number * 60 for number in range(25)}


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            for name, data in STORIES.items():
                put(ana, name, data)
            agree(ben, place, ana)
            for name in STORIES:
                (place / f"{name}.enc").write_bytes(os.urandom(2000))
            ben.do("sync")
            world.stores[0].fail("refuse")
            (place / "note").write_text("this save waits for the store")
            time.sleep(3)
            for name in STORIES:
                spare = (place / name).rename(place / f"{name}.orig")
                (place / f"{name}.enc").rename(place / name)
                if CONTROL:
                    spare.unlink()
            time.sleep(3)
            ben.attempt("status")
            for spare in list(place.glob("*.orig")):
                spare.unlink()
            world.stores[0].heal()
            status = ben.attempt("sync", "--timeout", "40s")[0]
            ben.attempt("deletions", ben.folder, "--undo")
            for device in ben, ana:
                device.attempt("sync")
            kept = len(set(STORIES.values()) & set(tree(ana).values()))
            expect(kept == len(STORIES), f"`sync` exits {status}, and after `--undo` Ana has {kept} of {len(STORIES)} stories")
            return "the noise is held, and the stories come back"
