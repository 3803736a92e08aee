"""A file that another account's program has open for writing is replaced, and what the program writes then is lost under `SAFE`.

The folder is on a local disk and lets a group in, as the manual describes. The file is that account's own. Cranny runs with no
privileges, as it does for any user.

Right: the newer version waits until the program closes the file, or both are kept.
CONTROL=1: the file and the program are those of Cranny's own account.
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
        file = ben.folder / "calls.log"
        file.write_bytes(b"first call\n")
        file.chmod(0o664)
        if not CONTROL:
            os.chown(file, OTHER, -1)
        settle(ben, ana)
        with file.open("ab") as opened:
            program = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=opened, user=0 if CONTROL else OTHER)
        (ana.folder / "calls.log").write_bytes(b"first call, checked\n")
        ana.do("sync")
        status = ben.attempt("sync")[0]
        program.communicate(b"the source's number\n")
        settle(ben, ana)
        figure = f"`sync` exits {status}; in the end Ben is {ben.do('status')[0]['state']} with {list(tree(ben).values())}"
        rig.expect(any(b"number" in data for data in tree(ben).values()), figure)
        return figure
