"""`passphrase` exits 75 and leaves the rest to `sync`. That ends the warning, while an old backup still opens the space.

Ben has an earlier entry, from `forget --force` in an outage. Only the command itself looks for one, as its last step.

Right: `status` warns until earlier copies of the home open nothing.
CONTROL=1: he does not leave and join again.
"""

import rig
from disks import run
from rig import CONTROL, NOT_FINISHED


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
        ben.env["CRANNY_NEW_PASSPHRASE"] = ben.env["CRANNY_PASSPHRASE"] = "five or more random words"
        world.store.down = True
        rig.expect(ben.attempt("passphrase")[0] == NOT_FINISHED, "`passphrase` does not wait for the store")
        world.store.down = False
        status, warnings = ben.attempt("sync")[0], ben.field("warnings", "status")
        ana.write("later.txt", b"a source's name\n")
        ana.do("sync")
        thief.attempt("attach", thief.folder, "--from", ben.folder, "--timeout", "30s")
        figure = f"`sync` exits {status}, and `status` warns {warnings}; the backup fetches {sorted(thief.tree())}"
        rig.expect(warnings or not thief.tree(), figure)
        return figure
