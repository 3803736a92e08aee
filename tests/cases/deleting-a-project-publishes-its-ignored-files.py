"""`rm -rf` of a project beside `cranny run` sends the project's ignored files to everyone.

The project has its own `.crannyignore`, which names a large folder of build output and a file of sources' names. `rm -rf` goes in
the directory's order: here the rule file, then the build output, which takes some seconds, and then the rest. Meanwhile Cranny
takes the rules for lifted, and saves the sources' names. A colleague gets the file, and can restore it for the history period.

Right: lost rules keep files back rather than send them (FO9, FO10). CONTROL=1 has the same rules at the top of the space.
"""

import os
import signal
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
        project, rules = ana.folder / "project", b"build-*/\nsources-*.txt\n"
        ana.write("project/story.txt", b"a story\n")
        for number in range(200):
            if number == 100:
                ana.write("project/.crannyignore", rules)
            ana.write(f"project/sources-{number}.txt", SECRET)
            (project / f"build-{number}").mkdir()
        if CONTROL:
            ana.write(".crannyignore", rules)
        # The order of a directory is chance. One in six has these three as the story needs them.
        order = os.listdir(project)
        later = order[order.index(".crannyignore") :]
        build = next((name for name in later if name.startswith("build")), later[-1])
        secret = next((name for name in later[later.index(build) + 1 :] if name.startswith("sources")), "")
        if not secret:
            rig.skip("this disk lists the rule file last")
        for name in set(order) - {build, secret, ".crannyignore", "story.txt"}:
            (os.rmdir if name.startswith("build") else os.unlink)(project / name)
        for number in range(3000):
            (project / build / str(number)).touch()
        ana.start()
        time.sleep(2)
        ana.do("sync")

        # On a slow disk, or with some hundred thousand files, `rm` takes as long by itself.
        rm = subprocess.Popen(["rm", "-rf", project])
        while (project / ".crannyignore").exists():
            pass
        rm.send_signal(signal.SIGSTOP)
        was_caught = (project / secret).exists()
        time.sleep(SLOW_S)
        rm.send_signal(signal.SIGCONT)
        rm.wait()
        assert was_caught, "setting up: `rm` was too quick"
        world.settle(ana, ben)
        ben.attempt("restore", ben.folder / "project" / secret)
        ben.attempt("get", ben.folder / "project" / secret)
        expect(SECRET not in ben.tree().values(), f"Ben reads project/{secret}, which Ana had ignored and then deleted")
        return "the ignored file never left Ana's disk"
