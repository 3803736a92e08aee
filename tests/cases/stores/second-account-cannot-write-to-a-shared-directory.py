"""Ana and Ben keep a space in a directory that their group may write to, as on an office's file server. Ben can never join.

Every put passes through `.cranny-tmp`, which the first device makes under its own umask. With the usual 022 nobody else can write
there. Ben is told "Permission denied", and to put a new credential in the environment, though a directory has none and he can
write to this one.

Right: whoever may write to the store's directory can use it. With CONTROL=1 both have the umask 002.
"""

import os
import shutil
import subprocess

from rig import CONTROL, Device, Rig, bar, expect, need, need_root
from servers import ENV

GROUP = 61000


def account(rig: Rig, name: str, user: int) -> Device:
    device = rig.device(name, init=False)
    subprocess.run(["chown", "-R", f"{user}:{user}", rig.root / name], check=True)
    as_root, as_user = device.argv, [need("setpriv"), f"--reuid={user}", f"--regid={user}", f"--groups={GROUP}"]
    device.argv, device.env = lambda *args: [*as_user, *as_root(*args)], ENV | {"HOME": str(rig.root / name)}
    device.do("init", name, "--member", name)
    return device


@bar
def check() -> str:
    need_root()
    os.umask(0o002 if CONTROL else 0o022)
    with Rig() as rig:
        rig.root.chmod(0o755)
        rig.cranny = shutil.copy(rig.cranny, str(rig.root))
        (store := rig.root / "shared").mkdir()
        os.chown(store, 0, GROUP)
        store.chmod(0o2775)
        ana, ben = account(rig, "ana", 61001), account(rig, "ben", 61002)
        ana.do("create", ana.folder, "--store", f"file://{store}", "--staleness", "0s")
        invite = ana.field("invite", "invite", ana.folder)
        ana.start()
        status, _ = ben.attempt("join", invite, ben.folder, "--timeout", "20s")
        expect(status == 0, f"Ben's `join` exits {status}: {ben.stderr.strip().replace(str(rig.root), '')}")
        return "Ben has joined"
