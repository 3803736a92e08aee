"""Ana finishes a rebase, syncs, and deletes the project by mistake. After `deletions --undo`, Git is in the middle of that rebase again,
and `git rebase --abort` would discard its result.

Right: the project is as it was before the mistake. CONTROL=1 lets 12 s pass before that.
"""

import shutil
import subprocess

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")

        def git(*words: str) -> None:
            settings = ["-c", "user.name=Ana", "-c", "user.email=ana@example.org", "-c", "sequence.editor=sed -i 1s/pick/edit/"]
            subprocess.run([rig.need("git"), *settings, *words], cwd=ana.folder / "project", check=True, capture_output=True)

        for number in range(30):
            ana.write(f"project/{number}.txt", b"note %d" % number)
        git("init")
        git("add", ".")
        git("commit", "-m", "Notes")
        git("rebase", "-i", "--root")
        ana.do("sync")
        git("rebase", "--continue")
        ana.do("sync")
        whole = ana.tree()
        rig.after(12 if CONTROL else 0)
        shutil.rmtree(ana.folder / "project")
        ana.attempt("sync")
        ana.do("deletions", ana.folder, "--undo")
        rig.expect(ana.tree() == whole, f"these differ: {sorted(ana.tree().keys() ^ whole.keys())[:3]}")
        return "the project is as it was"
