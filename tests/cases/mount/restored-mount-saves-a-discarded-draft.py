"""A home is backed up while its mount has two drafts. One is deleted and one renamed before any save, and the home is restored.

Right: neither is saved unasked under its old name. CONTROL=1 saves them once before that.
"""

import time

import rig
from mounts import agree, mounted, need_fuse, restart, shown
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            ben.do("pause")
            for name in "deleted", "renamed":
                (place / name).write_bytes(b"\0Ms Rao, " + name.encode())
            time.sleep(2)
            backup = ben.backup("backup")
            if CONTROL:
                ben.do("resume")
                ben.do("sync")
            (place / "deleted").unlink()
            (place / "renamed").rename(place / "story")
            ben.do("resume")
            meant = agree(ben, place, ana)
            ben.restore(backup)
            restart(ben, place)
            ben.attempt("resume")
            ben.attempt("sync")
            ana.do("sync")
            expect(shown(ana.folder) == meant, f"Ana has {list(shown(ana.folder))}")
            return "neither comes back"
