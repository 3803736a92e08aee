"""`travel --offline` deletes what another account's program has written to a file that was replaced under it.

Such a file is kept in `.cranny`, and only a sync brings it back.

Right: that is unsaved work, which refuses the journey. Once it is saved, `travel` leaves nothing in the folder.
CONTROL=1 syncs before the journey.
"""

import os
import subprocess

import rig
from folders import found, join, settle, tree
from rig import CONTROL
from world import World

OTHER = 65534


@rig.bar
def check() -> str:
    rig.need_root()
    plain = [rig.need("setpriv"), "--bounding-set=-all", "--inh-caps=-all"]
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        ben.command = lambda *args: ben.spawn([*plain, rig.program("cranny"), "--home", ben.home, "--json", *args])
        ben.folder.chmod(0o2770)
        for name in ("calls.log", "idle.log"):
            (ben.folder / name).write_bytes(b"first call\n")
            (ben.folder / name).chmod(0o664)
            os.chown(ben.folder / name, OTHER, -1)
        settle(ben, ana)
        with (ben.folder / "calls.log").open("ab") as opened:
            program = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=opened, user=OTHER)
        for name in ("calls.log", "idle.log"):
            (ana.folder / name).write_bytes(b"first call, checked\n")
        ana.do("sync")
        ben.do("sync")
        program.communicate(b"the source's number\n")
        if CONTROL:
            ben.do("sync")
        status = ben.attempt("travel", "--offline")[0]
        if status:
            ben.do("travel")
        ana.do("sync")
        rig.expect(any(b"number" in data for data in tree(ana).values()), f"`travel --offline` exits {status}, and the write is lost")
        rig.expect(not ben.folder.exists(), "the folder is still there")
        return "the write is saved, and the folder is gone"
