"""On exFAT under FUSE, `sync` is killed as it copies a colleague's file to its path: a new one, and then its next version.

Right: what the copy left is never taken for an edit. CONTROL=1 kills nothing.
"""

import os
import subprocess

import rig
from drives import join_on, mounted
from rig import CONTROL

# The call before which it is killed, and how many bytes then lie at the path.
KILLS = [("write", 0), ("write", 8192), ("utimensat", 0), ("fsync", 0)]


@rig.bar
def check() -> str:
    with rig.Rig() as world, mounted("exfat", world.root / "drive") as drive:
        ana = world.found("ana")
        ben = join_on(drive, ana, "ben")
        meant = {}
        for number, (call, written) in enumerate(KILLS):
            # Versions of one size and second would meet `killed-download-on-exfat-leaves-a-rescued-file`.
            for size in 50_000, 60_000:
                name = f"story{number}.doc"
                meant[name] = os.urandom(size)
                ana.write(name, meant[name])
                ana.do("sync")
                killing = [rig.need("strace"), "-f", "-o", os.devnull, "-P", str(ben.folder / name), "-e", f"inject={call}:signal=KILL"]
                sync = subprocess.run([*([] if CONTROL else killing), *ben.argv("sync")], env=ben.env, capture_output=True)
                rig.expect(CONTROL or sync.returncode != 0, f"setting up: the kill at {call}")
                if written and not CONTROL:
                    (ben.folder / name).write_bytes(meant[name][:written])
                world.settle(ben, ana)
                for device in ana, ben:
                    sizes = {path: len(data) for path, data in device.tree().items()}
                    rig.expect(device.tree() == meant, f"after a kill at {call}, {device.name} has {sizes}")
        return "no part of a file was saved"
