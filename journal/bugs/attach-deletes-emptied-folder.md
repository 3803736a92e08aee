# `attach` deleted files on other devices

**Found by.** The testers of folders and load, all models, independently.

**How it showed.** `attach` on an emptied folder or an old copy that still had `.cranny` published what was missing as
deleted.

**Cause.** It kept the index whenever the marker was this device's.

**Fix.** It always adopts. A record stays only if its file is untouched or, in a folder of the index's age, has a size
that no version of its document had.

**Cost.** A rename that was unsaved leaves both names. An unsaved edit with the size of some version becomes a
conflict copy.

**Tests.** In `tests/cases`: `attach-deletes-emptied-folder`, `attach-on-old-copy-deletes-elsewhere`. In
`crates/folder/src/tests`: `ages.rs`.
