"""A home is backed up while its mount has a draft. That is deleted, the device saves nothing more, and the home is restored.

Right: the draft is not saved unasked. CONTROL=1 saves another file before the restore.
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
            agree(ben, place, ana)
            ben.do("pause")
            (place / "draft").write_bytes(b"\0Ms Rao")
            time.sleep(2)
            ben.disconnect()
            backup = ben.backup("backup")
            (place / "draft").unlink()
            if CONTROL:
                ben.reconnect()
                (place / "other").write_bytes(b"\0another file")
                ben.do("resume")
                agree(ben, place, ana)
            ben.restore(backup)
            ben.reconnect()
            restart(ben, place)
            ben.attempt("resume")
            ben.attempt("sync")
            ana.do("sync")
            expect("draft" not in shown(ana.folder), "Ana has the draft")
            return "it does not come back"
