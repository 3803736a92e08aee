"""`travel` removes the empty folders inside what never synced, which breaks an ignored Git repository.

Ana keeps a repository in the folder, and names it in `.crannyignore`. After `git gc` its `refs` holds
only empty folders. She runs `travel` without `--delete-unsynced`. It lists the repository's files as
left, but has removed `refs`, so that Git no longer knows the repository.

Right: "an ignored path is neither sent, fetched nor deleted".
CONTROL=1 leaves out `travel`.
"""

import subprocess

import rig
from disks import run
from rig import CONTROL


@rig.bar
def check() -> str:
    git = rig.need("git")
    with rig.Rig() as world:
        ana = world.found("ana")
        ana.write(".crannyignore", b"/private\n")
        ana.write("story.txt", b"a story\n")
        ana.write("private/diary.txt", b"only here\n")
        inside = [git, "-C", str(ana.folder / "private"), "-c", "user.name=Ana", "-c", "user.email=ana@example.org"]
        for words in (["init"], ["add", "."], ["commit", "-m", "First"], ["gc"]):
            run(*inside, *words)
        ana.do("sync")
        before = set((ana.folder / "private").rglob("*"))
        if not CONTROL:
            ana.attempt("travel", "--force")
        gone = sorted(str(path.relative_to(ana.folder)) for path in before if not path.exists())
        log = subprocess.run([*inside, "log"], capture_output=True, text=True)
        figure = f"`git log` exits {log.returncode} {log.stderr.strip()[:40]!r}; removed: {gone}"
        rig.expect(not gone and log.returncode == 0, figure)
        return figure
