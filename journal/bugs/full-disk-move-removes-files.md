# On a full disk, a move removed its files

**Found by.** The tester of stress, a model.

**How it showed.** The files were under neither name.

**Cause.** When the new folder could not be made, the file that had been taken out was deleted like a failed download.

**Fix.** It is put back, and waits as `replacement`.

**Cost.** None.

**Tests.** In `tests/cases`: `full-disk-move-removes-files`. In `crates/folder/src/tests`: `halves.rs`.
