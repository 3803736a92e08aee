"""`travel` exits 0 with no warning, while an earlier backup of the home still opens the space.

Ben's device file was damaged, so he ran `init` again under the same names and joined on the same folder, as the manual
says. His earlier entry has another tag, so `travel` does not count it as this device's.

Right: once `travel` exits 0, earlier backups of the home open nothing. Until then it names the entry to revoke. That holds
under new names too. A namesake that is another computer holds nobody up.
CONTROL=1: he does not start anew.
"""

import re
import shutil

import rig
from disks import run
from rig import CONTROL


def play(name: str) -> None:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben, thief = world.join(ana, "ben"), world.device("thief", init=False)
        run("cp", "-a", ben.home, thief.home)
        ana.start()
        if not CONTROL:
            shutil.rmtree(ben.home)
            ben.do("init", name, "--member", "owner-of-ben")
            ben.do("join", ana.field("invite", "invite", ana.folder), ben.folder)
        status, _ = ben.attempt("travel")
        if named := re.search(r"`cranny revoke (\w+)` on an admin", ben.stderr):
            rig.expect(status == 1, f"`travel` exits {status}, and the earlier entry has keys")
            ana.do("revoke", named[1], "--since", "now")
            ben.do("travel")
        else:
            rig.expect(status == 0, f"`travel` exits {status}: {ben.stderr}")
        ana.write("later.txt", b"a source's name\n")
        ana.do("sync")
        thief.attempt("attach", thief.folder, "--from", ben.folder, "--timeout", "30s")
        rig.expect(not thief.tree(), f"`travel` exits 0, and the backup fetches {sorted(thief.tree())}")


def play_namesakes() -> None:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben, other = world.join(ana, "ben"), world.device("other", init=False)
        other.do("init", "ben", "--member", "owner-of-ben")
        ana.start()
        other.do("join", ana.field("invite", "invite", ana.folder), other.folder)
        other.do("sync")
        ben.write("story.txt", b"a story\n")
        ben.do("sync")
        other.do("travel")


@rig.bar
def check() -> str:
    for name in ("ben", "laptop"):
        play(name)
    play_namesakes()
    return "no backup fetches anything once `travel` has succeeded"
