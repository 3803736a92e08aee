"""Files that a killed `sync` had just fetched come back if the user deletes or renames them.

Ben's `sync` is killed while it places a colleague's new files. Before the next one he deletes one of
those that have arrived, and renames another. The next `sync` exits 0, having fetched both again: the
deletion is dropped, and the renamed file has two names on every device. Right: both changes are saved.
CONTROL=1 lets the first sync finish.
"""

import os
import subprocess

import rig
from rig import CONTROL


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        for number in range(3000):
            ana.write(f"{number:04}.txt", b"note %d\n" % number)
        ana.do("sync")

        with subprocess.Popen(ben.argv("sync"), env=ben.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as sync:
            while sync.poll() is None and (CONTROL or len(os.listdir(ben.folder)) < 5):
                pass
            sync.kill()
        deleted, renamed, *_ = sorted(ben.tree())
        (ben.folder / deleted).unlink()
        (ben.folder / renamed).rename(ben.folder / "renamed.txt")
        world.settle(ben, ana)
        back = sorted({deleted, renamed} & set(ana.tree()))
        figure = f"of the deleted and the renamed file's old names, ana still has {back}"
        rig.expect(not back and "renamed.txt" in ana.tree(), figure)
        return figure


rig.bar(check)
