"""`cranny sync` runs while `rm -r` has removed a folder's rule file, and not yet the files that it names.

It is a project's rule file first, and then the one at the top, as when the whole folder is deleted or moved to another disk.

Right: lost rules keep files back rather than send them. CONTROL=1 removes the ignored files first.
"""

import subprocess
import time

import rig
from rig import CONTROL

SLOW_S = 5


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ana.write("project/story.txt", b"a story\n")
        for folder in "project/", "":
            rules, secret = f"{folder}.crannyignore", f"{folder}sources.txt"
            ana.write(rules, b"sources.txt\n")
            ana.write(secret, b"the mayor's driver\n")
            ana.do("sync")
            first, second = (secret, rules) if CONTROL else (rules, secret)
            (ana.folder / first).unlink()
            with subprocess.Popen(ana.argv("sync"), env=ana.env, stdout=subprocess.DEVNULL) as sync:
                time.sleep(SLOW_S)
                (ana.folder / second).unlink()
            world.settle(ana, ben)
            ben.attempt("restore", ben.folder / secret)
            rig.expect(secret not in ben.tree(), f"Ben reads {secret}, which Ana had ignored and then deleted")
            rig.expect(sync.returncode == 0, f"`sync` exits {sync.returncode}")
        return "the ignored files never left Ana's disk"
