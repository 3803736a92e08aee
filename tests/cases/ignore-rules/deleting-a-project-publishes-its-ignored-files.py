"""`rm -rf` of a project beside `cranny run` sends the project's ignored files to everyone.

The project has its own `.crannyignore`, which names a large folder of build output and a file of sources' names. `rm -rf` goes in
the directory's order: here the rule file, then the build output, which takes some seconds, and then the rest. Meanwhile Cranny
takes the rules for lifted, and saves the sources' names. A colleague gets the file, and can restore it for the history period.

Right: lost rules keep files back rather than send them (FO9, FO10). CONTROL=1 has the same rules at the top of the space.
"""

import subprocess
import time

import rig
from rig import CONTROL, expect

SECRET = b"the mayor's driver\n"
SLOW_S = 8


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben", "--names-only")
        project, secret, rules = ana.folder / "project", "sources-1.txt", b"build-*/\nsources-*.txt\n"
        ana.write("project/story.txt", b"a story\n")
        ana.write("project/.crannyignore", rules)
        ana.write(f"project/{secret}", SECRET)
        if CONTROL:
            ana.write(".crannyignore", rules)
        for number in range(3000):
            ana.write(f"project/build-1/{number}", b"")
        ana.start()
        time.sleep(2)
        ana.do("sync")

        # One directory in six has this order. On a slow disk, or with some hundred thousand files, `rm` takes as long by itself.
        (project / ".crannyignore").unlink()
        time.sleep(SLOW_S)
        subprocess.run(["rm", "-rf", project / "build-1", project], check=True)
        world.settle(ana, ben)
        ben.attempt("restore", ben.folder / "project" / secret)
        ben.attempt("get", ben.folder / "project" / secret)
        expect(SECRET not in ben.tree().values(), f"Ben reads project/{secret}, which Ana had ignored and then deleted")
        return "the ignored file never left Ana's disk"
