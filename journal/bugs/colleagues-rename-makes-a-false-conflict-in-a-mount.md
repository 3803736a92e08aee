# A colleague's rename made a false conflict in a mount

**Found by.** A tester, a model.

**How it showed.** A colleague renamed a folder. Exporting a file over one in it then made a conflict copy, even of a file that the user had written.

**Cause.** What has been seen is recorded by path, and followed only this mount's renames. The renamed version counted as a colleague's news. Release 0.3.0 made no copy.

**Fix.** A path with no record takes that of its document's earlier paths, if that is of the same bytes.

**Cost.** A look at the document's history.

**Test.** [`colleagues-rename-makes-a-false-conflict-in-a-mount`](../../tests/cases/mount/colleagues-rename-makes-a-false-conflict-in-a-mount.py).
