# A folder's files kept vanishing after its name changed case

**Found by.** The tester of clients, a model.

**How it showed.** On exFAT they were taken out and put back without end.

**Cause.** An ignored file kept the old folder, so the new one could not be made. Putting the files back woke
the watcher.

**Fix.** The folder itself is renamed, with its records. If that cannot be done, the files wait as a clash of
names, and none is moved.

**Cost.** None.

**Tests.** In `tests/cases`: `case-rename-of-folder-removes-its-files`. In `crates/folder/src/tests`:
`names.rs`.
