# Rotated folders in a mount are never saved

**Found by.** A tester, a model, who ran [the folder's cases in a mount](../folder-cases-in-a-mount.md).

**How it showed.** Ten folders with 10,000 long paths each took the next one's name. Three `sync`s exited 75, with all changes still queued.

**Cause.** A save took the first 5,000 changes by path, and then dropped those whose place was not free yet. All of them could wait for later ones.

**Fix.** All such moves are looked at. A chain is saved in parts from its free end, and a ring whole.

**Cost.** Colleagues may see a rotation in parts.

**Tests.** [`rotated-folders-never-saved@ana`](../../tests/cases/folder/rotated-folders-never-saved.py) and [`swapped-large-folders-in-a-mount-are-never-saved`](../../tests/cases/mount/swapped-large-folders-in-a-mount-are-never-saved.py).
