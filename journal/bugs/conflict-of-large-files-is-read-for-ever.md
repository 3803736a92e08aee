# On exFAT, a conflict of large files was read for ever

**Found by.** The model that fixed the folder.

**How it showed.** `sync` never ended.

**Cause.** Looking at one side brings up the other, whose hash had just been dropped.

**Fix.** A settled file's hash is kept until no other is being read, or a survey names it.

**Cost.** None.

**Tests.** In `tests/cases`: `edit-of-a-skipped-large-file-is-lost-on-exfat`.
