# Rotated folders in a mount are never saved

**Found by.** A tester, a model, who ran [the folder's cases in a mount](../folder-cases-in-a-mount.md).

**How it showed.** Ten folders with 10,000 long paths each took the next one's name. Three `sync`s exited 75, with all changes still queued.

**Cause.** As read from the code, moves into one another's places are tied into one save, which has a limit.

**Open.** No fix was built. The mount has to split the chain, as the folder does.

**Test.** [`rotated-folders-never-saved@ana`](../../tests/cases/rotated-folders-never-saved.py).
