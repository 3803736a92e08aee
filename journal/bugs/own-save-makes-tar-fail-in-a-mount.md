# A mount's own save made tar fail

**Found by.** A tester, a model.

**How it showed.** `tar` of a folder that had just been written exited 1 with "file changed as we read it".

**Cause.** Each change of the catalogue gave its folder a new time, though this mount's saves change nothing that it shows.

**Fix.** Those leave the time alone.

**Test.** [`own-save-makes-tar-fail-in-a-mount`](../../tests/cases/mount/own-save-makes-tar-fail-in-a-mount.py).
