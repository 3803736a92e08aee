# A mount's conflict was listed nowhere

**Found by.** The tester of the clients, a model.

**How it showed.** `status` said `in-sync` with no conflict, though the edit had lost its name.

**Cause.** Only the files in the folder were looked at.

**Fix.** The mount adds the conflicts at the paths that were read or written through it.

**Cost.** The first status of a run looks at each such path. Later ones look at those that have changed.

**Test.** [`mounts-conflict-is-listed-nowhere`](../../tests/cases/mount/mounts-conflict-is-listed-nowhere.py).
