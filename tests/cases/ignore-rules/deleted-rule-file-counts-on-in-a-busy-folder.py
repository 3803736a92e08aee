"""Ana deletes a project's rule file in order to share her drafts. A program keeps making and removing a lock there, and they never go.

Right: one `sync` saves them. CONTROL=1 empties the rule file.
"""

import subprocess
import time

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ana.write("project/.crannyignore", b"drafts/\n")
        ana.write("project/drafts/story.txt", b"a story\n")
        ana.start()
        ana.do("sync")
        if CONTROL:
            ana.write("project/.crannyignore", b"\n")
        else:
            (ana.folder / "project/.crannyignore").unlink()
        with subprocess.Popen(ana.argv("sync", "--timeout", "60s"), env=ana.env, stdout=subprocess.DEVNULL) as sync:
            while sync.poll() is None:
                ana.write("project/.~lock.story#", b"")
                time.sleep(0.5)
                (ana.folder / "project/.~lock.story#").unlink()
                time.sleep(0.5)
        ben.do("sync")
        figure = f"`sync` exits {sync.returncode}, and Ben has {sorted(ben.tree())}"
        rig.expect(sync.returncode == 0 and "project/drafts/story.txt" in ben.tree(), figure)
        return figure
