# A file that was renamed back passed for an old copy

**Found by.** The tester of clients, a model.

**How it showed.** It was removed, and the deletion of its later name was published.

**Cause.** While a folder was adopted, every unrecorded file was compared with old versions, even a recorded
one that its user had moved.

**Fix.** A file whose inode has a record is not judged.

**Cost.** None.

**Tests.** In `tests/cases`: `rename-during-first-download-deletes-file`.
