"""A kill while a colleague's move is applied litters the folder with 999 files, and stops it for good.

Ana copies `desk` to `city` with plain `cp -r` and deletes `desk`. Ben's `sync` reuses his old files for
the new names, by way of `.cranny/staging`, and is killed meanwhile. Since it had given them their new
times, the next run takes them for files that somebody wrote to, and puts them at the top of the folder
as `rescued.local-1` and so on, to be published to everyone. After 999 it runs out of names, and the
folder is STOPPED at every later start. Right: the next `sync` makes Ben's folder like Ana's.
CONTROL=1 has the copy keep the files' times.
"""

import shutil
import subprocess

import rig
from rig import CONTROL

FILES = 2400


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        for number in range(FILES):
            ana.write(f"desk/{number:04}.txt", b"note %d\n" % number)
        world.settle(ana, ben)
        shutil.copytree(ana.folder / "desk", ana.folder / "city", copy_function=shutil.copy2 if CONTROL else shutil.copy)
        shutil.rmtree(ana.folder / "desk")
        ana.do("deletions", ana.folder, "--confirm")
        wanted = ana.tree()

        with subprocess.Popen(ben.argv("sync"), env=ben.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as sync:
            while sync.poll() is None and (ben.folder / "desk/1300.txt").exists():
                pass
            sync.kill()
        exits = [ben.attempt("sync", "--timeout", "20s")[0] for _ in range(2)]
        (status,) = ben.attempt("status")[1]
        ana.attempt("sync")
        strays = [sum(path.startswith("rescued") for path in device.tree()) for device in (ben, ana)]
        figure = f"later syncs exit {exits}; ben is {status['state']} ({status['trouble']}); stray files on ben's and ana's disks: {strays}"
        rig.expect(exits[-1] == 0 and ana.tree() == ben.tree() == wanted, figure)
        return figure


rig.bar(check)
