"""`travel` exits 0 with no warning, while an earlier backup of the home still opens the space.

Ben's device file was damaged, so he ran `init` again under the same names and joined on the same folder, as the manual
says. His earlier entry has another tag, so `travel` does not count it as this device's.

Right: once `travel` exits 0, earlier backups of the home open nothing. Otherwise it names the entry to revoke.
CONTROL=1: he does not start anew.
"""

import shutil

import rig
from disks import run
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben, thief = world.join(ana, "ben"), world.device("thief", init=False)
        run("cp", "-a", ben.home, thief.home)
        ana.start()
        if not CONTROL:
            shutil.rmtree(ben.home)
            ben.do("init", "ben", "--member", "owner-of-ben")
            ben.do("join", ana.field("invite", "invite", ana.folder), ben.folder)
        status, warning = ben.attempt("travel")[0], ben.stderr
        ana.write("later.txt", b"a source's name\n")
        ana.do("sync")
        thief.attempt("attach", thief.folder, "--from", ben.folder, "--timeout", "30s")
        figure = f"`travel` exits {status} and warns {warning!r}; the backup fetches {sorted(thief.tree())}"
        rig.expect(status != 0 or warning or not thief.tree(), figure)
        return figure
