"""A backup is copied over the folder, and reaches `.cranny` 20 minutes after an old story, which stays saved as an edit.

In place of that wait, the marker's time of change is put forward on the unmounted disk, and so is Cranny's clock.

Right: after a restore, nothing old is published. CONTROL=1: it takes 10 minutes.
"""

import contextlib
import subprocess
import time

import rig
from backups import copy_beside_run, take
from disks import run, unmount
from rig import CONTROL

LATER_S = 600 if CONTROL else 1200


@rig.bar
def check() -> str:
    rig.need_root()
    faketime, debugfs = rig.need("faketime"), rig.need("debugfs")
    with rig.Rig() as world, contextlib.ExitStack() as cleanup:
        ben, ana, image = world.found("ben"), world.device("ana"), world.root / "disk.img"
        disk, ana.folder = ana.folder, ana.folder / "newsroom"
        run("truncate", "-s", "32M", image)
        run("mkfs.ext4", "-b", "4096", "-I", "256", "-q", image)
        run("mount", "-o", "loop", image, disk)
        cleanup.callback(unmount, disk)
        invite = ben.field("invite", "invite", ben.folder)
        ben.start()
        ana.do("join", invite, ana.folder)
        ben.stop()
        ben.write("story.txt", b"a draft\n")
        world.settle(ben, ana)
        backup = take(ana)
        ben.write("story.txt", b"the finished story\n")
        world.settle(ben, ana)
        copy_beside_run(ana, backup, "-a", ["story.txt"])
        ana.stop()

        run("cp", "-a", backup / ".cranny", ana.folder)
        rig.wait_until(lambda: subprocess.run(["umount", disk], capture_output=True).returncode == 0, 20, "unmounting")
        run(debugfs, "-w", "-R", f"set_inode_field newsroom/.cranny/age ctime @{int(time.time()) + LATER_S}", image)
        run("mount", "-o", "loop", image, disk)
        for _ in range(2):
            later = [faketime, "--exclude-monotonic", "-f", f"+{LATER_S}s", *ana.argv("sync")]
            subprocess.run(later, env=ana.env | {"NO_FAKE_STAT": "1"}, check=True, capture_output=True)
        ben.do("sync")
        rig.expect(ben.tree() == {"story.txt": b"the finished story\n"}, f"Ben now has {ben.tree()}")
        return "the finished story stands"
