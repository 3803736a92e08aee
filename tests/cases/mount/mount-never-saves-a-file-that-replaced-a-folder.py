"""A mount never saves a change to a file that has taken the name of a folder in which an editor had left a backup.

Ben's editor leaves `notes/monday.txt~` in his mount, which is ignored. Ana replaces the folder `notes` by one file of that name.
Ben's edit of that file stays queued for ever, with no cause given, and he cannot reach the backup to remove it. If he then deletes
the file, `sync` exits 0 and `status` says `SAFE`, while everyone else keeps it.

Right: the edit and the deletion are saved (SV9, SV5, SV8). CONTROL=1: his editor leaves no backup.
"""

import shutil
import time

import rig
from folders import found, put
from mounts import mounted, need_fuse
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        put(ana, "notes/monday.txt", b"Monday\n")
        ana.do("sync")
        with mounted(world, ana) as (ben, place):
            if not CONTROL:
                (place / "notes/monday.txt~").write_bytes(b"Monday\n")
            shutil.rmtree(ana.folder / "notes")
            put(ana, "notes", b"The whole week\n")
            for device in ana, ben:
                device.do("sync")
            time.sleep(2)
            (place / "notes").write_bytes((place / "notes").read_bytes() + b"Ben's line\n")
            status, _, text = ben.attempt("sync", timeout=40)
            ana.do("sync")
            wrong = [] if b"Ben" in (ana.folder / "notes").read_bytes() else [f"his edit is not saved, and `sync` exits {status}: {text!r}"]
            (place / "notes").unlink()
            status, state = ben.attempt("sync", timeout=40)[0], ben.do("status")[0]["state"]
            ana.do("sync")
            if (ana.folder / "notes").exists():
                wrong.append(f"his deletion is not saved, while `sync` exits {status} and the state is {state}")
            expect(not wrong, "; ".join(wrong))
            return "both changes are saved"
