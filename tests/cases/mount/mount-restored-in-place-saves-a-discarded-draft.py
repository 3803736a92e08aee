"""A home is backed up while its mount has a draft. That is deleted,
the device saves nothing more, and the backup is written into the old files, as an image is.

Right: the draft is not saved unasked. CONTROL=1 saves another file before the restore.
"""

import shutil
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
            ben.kill()
            for file in [it for it in ben.root.rglob("*") if it.is_file() and not (backup / it.relative_to(ben.root)).exists()]:
                file.unlink()
            shutil.copytree(backup, ben.root, dirs_exist_ok=True)
            ben.reconnect()
            restart(ben, place)
            ben.attempt("resume")
            ben.attempt("sync")
            ana.do("sync")
            expect("draft" not in shown(ana.folder), "Ana has the draft")
            return "it does not come back"
