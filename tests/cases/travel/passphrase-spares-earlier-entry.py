"""`passphrase` exits 0 while a backup of the home from before it still opens the space, by an earlier entry.

Ben runs `forget --force` in an outage, and joins again. Later he sets a passphrase, which destroys only the present
entry's keys. A backup from before then fetches a story that is saved afterwards. `travel` refuses in that state.

Right: once `passphrase` exits 0, earlier copies of the home open nothing. Otherwise it names the entry to revoke.
CONTROL=1: he does not leave and join again.
"""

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
            world.store.down = True
            ben.do("forget", ben.folder, "--force")
            world.store.down = False
            ben.do("join", ana.field("invite", "invite", ana.folder), ben.folder)
        ben.env["CRANNY_NEW_PASSPHRASE"] = "five or more random words"
        status, warning = ben.attempt("passphrase")[0], ben.stderr
        ana.write("later.txt", b"a source's name\n")
        ana.do("sync")
        thief.attempt("attach", thief.folder, "--from", ben.folder, "--timeout", "30s")
        figure = f"`passphrase` exits {status} and warns {warning!r}; the backup fetches {sorted(thief.tree())}"
        rig.expect(status != 0 or not thief.tree(), figure)
        return figure
