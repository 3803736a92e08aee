# Emptying a repository passed a mount's brake

**Found by.** A tester, a model.

**How it showed.** `rm -r site.git/*` was saved unasked, though a folder holds it.

**Cause.** Deletions in a repository passed for housekeeping for as long as its folder stayed.

**Fix.** They do so only while it keeps its `HEAD`, as in a folder, and are judged once all of them have come to rest.

**A changed test.** [`undo-in-a-mount-leaves-a-project-without-its-repository`](../../tests/cases/mount/undo-in-a-mount-leaves-a-project-without-its-repository.py) needed `rm -r .git/*` to pass. It now removes the objects, `HEAD` and the folder in turn, each of which passes, and demands the same of the undo.

**Cost.** Mercurial, Subversion and Jujutsu have no such file, so their housekeeping counts in a mount as it does in a folder.

**Tests.** [`emptying-a-repository-passes-a-mounts-brake`](../../tests/cases/mount/emptying-a-repository-passes-a-mounts-brake.py).
