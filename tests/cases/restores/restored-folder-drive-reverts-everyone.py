"""A folder's disk that is restored from a backup publishes its old files, and deletes later ones.

Ana's space is on a data drive, and her Cranny home on the system disk. The data drive is restored from
last night's backup, `.cranny` and all. Her next `sync` exits 0, having put the old text over Ben's
later edit and deleted his new file, on every device and with no conflict copy. Right: "later work is
fetched again, and nothing old is published", or the folder pauses and asks.
CONTROL=1 restores the home from the same backup too.
"""

import shutil
import subprocess

import rig
from rig import CONTROL


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ana.write("story.txt", b"the first draft\n")
        world.settle(ana, ben)
        disks = [ana.folder, ana.home] if CONTROL else [ana.folder]
        for disk in disks:
            subprocess.run(["cp", "-a", disk, f"{disk}.backup"], check=True)

        ben.write("story.txt", b"ben's finished story\n")
        ben.write("interview.txt", b"ben's new interview\n")
        world.settle(ben, ana)
        wanted = ben.tree()

        for disk in disks:
            shutil.rmtree(disk)
            subprocess.run(["cp", "-a", f"{disk}.backup", disk], check=True)
        status, _ = ana.attempt("sync")
        ben.attempt("sync")
        figure = f"ana's `sync` exits {status}; ben had {wanted}, and now has {ben.tree()}"
        rig.expect(ben.tree() == wanted, figure)
        return figure


rig.bar(check)
