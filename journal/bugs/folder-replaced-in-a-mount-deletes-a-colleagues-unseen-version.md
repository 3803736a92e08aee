# Replacing a folder in a mount deleted a colleague's unseen version

**Found by.** A tester, a model.

**How it showed.** `mv site site.old; cp -r new site; rm -r site.old` left her edit only in the history, if a save came between the steps. So did `rm -r desk; mv desk.new desk`.

**Cause.** A rename noted where an unseen version had left, and looked for such a note at its new path, only if it moved a single file. And only the last 64 moves were remembered.

**Fix.** Each file that a rename carries is judged alike. Moves beyond the 64 get a row each in the spool, as removals did, and a second row finds them by their document.

**Cost.** Two small rows in the spool for each unseen file that is moved. Renaming a folder of 5,000 took 0.8 s of processor time where it took 0.5 s, in one run.

**Tests.** [`folder-replaced-in-a-mount-deletes-a-colleagues-unseen-version`](../../tests/cases/mount/folder-replaced-in-a-mount-deletes-a-colleagues-unseen-version.py), and [`large-folder-replaced-in-a-mount-deletes-unseen-versions`](../../tests/cases/mount/large-folder-replaced-in-a-mount-deletes-unseen-versions.py).
