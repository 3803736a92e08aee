"""A kill while a colleague's deletion is applied brings the deleted folders back, for everyone.

Ana deletes `desk`, with 1,000 subfolders, and confirms it. Ben's `sync` is killed after it has removed
some of the files and before it removes their folders. His next `sync` takes the emptied folders for his
own new work, and publishes them. Right: `desk` stays gone on both devices.
CONTROL=1 lets the first sync finish.
"""

import shutil
import subprocess

import rig
from rig import CONTROL


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        for number in range(2000):
            ana.write(f"desk/source-{number // 2:03}/{number}.txt", b"note %d\n" % number)
        world.settle(ana, ben)
        shutil.rmtree(ana.folder / "desk")
        ana.do("deletions", ana.folder, "--confirm")

        watched = [ben.folder / f"desk/source-{number:03}" for number in range(0, 1000, 100)]
        with subprocess.Popen(ben.argv("sync"), env=ben.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as sync:
            while sync.poll() is None and (CONTROL or all(any(folder.glob("*")) for folder in watched)):
                pass
            sync.kill()
        world.settle(ben, ana)
        back = len(list(ana.folder.glob("desk/*")))
        figure = f"{back} of the deleted folders are back on ana's disk"
        rig.expect(not (ana.folder / "desk").exists(), figure)
        return figure


rig.bar(check)
