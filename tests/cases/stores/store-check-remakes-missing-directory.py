"""`cranny store check FOLDER` turns a directory store's outage into a wiped store, and `done` is then false.

One of three stores is `file://.../drive/space`, a folder inside a mount, as the documents advise. The drive
is not mounted, so the directory is missing: an outage. The admin runs `cranny store check FOLDER` to see what
is wrong. The probe makes the directory, on the disk under the mount point, and calls the store fit. Every
delete of the revocation now "succeeds" there, so it is `done` without the drive. When the drive is mounted
again it holds all that it did, and keys taken from the laptop fetch a document that it never had.

Right: a missing directory is an outage, so `done` waits for the drive, or else the keys open nothing.
CONTROL=1 leaves the `store check` out.
"""

import contextlib
import random
import shutil

from hosted import crack, pair, serve
from rig import CONTROL, TOKEN, Rig, bar, expect
from servers import ENV


@bar
def check() -> str:
    with Rig() as rig, contextlib.ExitStack() as stack:
        mount_point, unmounted = rig.root / "drive", rig.root / "unmounted"
        urls = [f"file://{mount_point}/space"] + [stack.enter_context(serve(rig.root / name)) + "/space" for name in "ab"]
        desk, laptop = pair(rig, urls, ENV | {"CRANNY_STORE_TOKEN": TOKEN})
        laptop.do("evict", laptop.folder)
        desk.write("sources.bin", random.randbytes(200_000))
        rig.settle(desk, laptop)
        expect(not laptop.tree(), "set-up: the laptop was to hold names only")
        keys = rig.root / "keys"
        crack(laptop.home, "--keys-only", "--save-keys", keys)

        mount_point.rename(unmounted)
        mount_point.mkdir()
        if not CONTROL:
            status, _ = desk.attempt("store", "check", desk.folder)
            print(f"with the drive away, `store check` exits {status}; the directory exists: {(mount_point / 'space').exists()}")
        desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "15s")
        desk.attempt("store", "cancelled", desk.folder, urls[0], "laptop", "--timeout", "15s")
        _, lines = desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "20s")
        if "done" not in {line.get("state") for line in lines}:
            return "`done` waits for the drive"

        shutil.rmtree(mount_point)
        unmounted.rename(mount_point)
        report = crack(laptop.home, "--keys", keys)
        figure = f"`done` came with the drive away; the laptop's keys then gain {report['gains']} objects and open {len(report['documents'])} documents"
        expect(not report["gains"], figure)
        return figure
