"""A space's directory is a mount point, and `cranny run` is running. The operator gives the disk up: she copies the objects off it, unmounts it, and
puts them back at the same path. The directory is whole, but the process remembers that a disk was there, and fails every request until it is restarted.

Right: a lost laptop is cut off, or the message says to restart. With CONTROL=1 the store is below the mount point.
"""

import contextlib
import shutil

from disks import run, unmount
from hosted import pair
from rig import CONTROL, Rig, bar, expect, need_root
from servers import ENV


@bar
def check() -> str:
    need_root()
    with Rig() as rig, contextlib.ExitStack() as stack:
        point = rig.root / "point"
        point.mkdir()
        stack.callback(unmount, point)
        run("mount", "-t", "tmpfs", "tmpfs", point)
        store = point / "store" if CONTROL else point
        store.mkdir(exist_ok=True)
        desk, _ = pair(rig, [f"file://{store}"], ENV)
        desk.start()
        desk.write("note.txt", b"first")
        desk.do("sync")
        desk.do("sync")
        shutil.copytree(point, rig.root / "copy", ignore=shutil.ignore_patterns(".*tmp*"))
        unmount(point)
        shutil.copytree(rig.root / "copy", point, dirs_exist_ok=True)
        revoke = "revoke", "laptop", "--since", "now", "--until", "cut-off", "--timeout", "30s"
        (status, lines), said = desk.attempt(*revoke), desk.stderr.strip()
        trouble = [it["trouble"] for it in desk.attempt("status")[1][0]["stores"]]
        desk.stop()
        again = desk.attempt(*revoke)[0]
        expect(
            status == 0 or "restart" in f"{said} {trouble}".lower(),
            f"`revoke` exits {status} as {lines[-1].get('state')!r}, and the store has {trouble}; once `run` is stopped it exits {again}",
        )
        return f"`revoke` exits {status}"
