"""An admin is killed in a move on a sole store, and its disk then fills up. It finishes the revocation, and syncs.

Right: `forget` goes ahead, since the store has every file. CONTROL=1 kills nothing.
"""

import contextlib
import shutil

from disks import run, unmount
from folders import found, join
from killed_mover import kill_with_a_film_in_escrow
from rig import CONTROL, bar, expect, need_root
from world import World


@bar
def check() -> str:
    need_root()
    with World(1) as world, contextlib.ExitStack() as stack:
        disk = world.root / "ana"
        disk.mkdir()
        run("mount", "-t", "tmpfs", "-o", "size=200M", "tmpfs", disk)
        stack.callback(unmount, disk)
        ana = found(world, "ana", world.stores)
        ana.do("store", "check", ana.folder, "--staleness", "3s")
        ben, dee = join(world, ana, "ben", ["--admin"], ["--names-only"]), join(world, ana, "dee", [], ["--names-only"])
        kill_with_a_film_in_escrow(ana, dee, world.stores[0])
        if not CONTROL:
            (disk / "filler").write_bytes(bytes(shutil.disk_usage(disk).free - (5 << 20)))
        ana.do("revoke", "dee", "--since", "now", timeout=180)
        ben.do("sync")
        ana.do("sync")
        status, _, text = ana.attempt("forget", ana.folder, timeout=120)
        expect(status == 0, f"`forget` exits {status}: {text[:200]}")
        return "`forget` goes ahead"
