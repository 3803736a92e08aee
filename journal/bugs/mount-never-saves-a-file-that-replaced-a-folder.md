# A mount never saved a file that had replaced a folder

**Found by.** The tester of clients and connectors, a model.

**How it showed.** An edit stayed queued for ever, and a deletion was called safe.

**Cause.** A file waited for every draft below its path, and an editor's backup there never goes.

**Fix.** It waits only for removals.

**Cost.** None.

**Tests.** [`mount-never-saves-a-file-that-replaced-a-folder`](../../tests/cases/mount/mount-never-saves-a-file-that-replaced-a-folder.py).
