# A save at the moment of a swap was destroyed

**Found by.** The tester of clients, a model.

**How it showed.** On NTFS the user's file was gone. On any disk it was, if Cranny was killed just after the
swap.

**Cause.** A disk that cannot exchange two names got a plain rename over the path. After a kill, a staged file
with an unknown inode passed for a download.

**Fix.** On such a disk the old file leaves first, and the new one takes the name by a link, which overwrites
nothing. Finishing an intent returns any staged file that is neither the old nor the new.

**Cost.** On such a disk the path is empty for a moment. One with no links either (exFAT) still has a gap
between a look and the rename.

**Tests.** In `tests/cases`: `save-during-swap-is-overwritten`, `kill-in-swap-deletes-save`. In
`crates/folder/src/tests`: `in_use.rs`.
