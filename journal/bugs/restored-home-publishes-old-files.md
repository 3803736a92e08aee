# An older index published old files, and deleted evicted ones

**Found by.** The testers of folders, operator tools, load and stress, all models, independently.

**How it showed.** The home was restored alone, or a damaged write-ahead log took the database back. Files fetched
since then came back for everyone after colleagues had deleted or changed them, and files evicted since were deleted.

**Cause.** The device made up only for its own forgotten saves. Forgotten fetches and evictions looked like the user's
work.

**Fix.** The age changes before any file is placed or removed, so such an index no longer fits the folder, which is
adopted. See [the design](../ages.md). A damaged log is still not reported: the device goes on as after a restore.

**Cost.** Each save flushes two more small writes, and each placing three. An edit that was unsaved when the two
parted becomes a conflict copy, and a deletion or rename of that time is undone. Choices of what to follow go back
with the home.

**Tests.** In `tests/cases`: `restored-home-publishes-old-files`, `restored-home-republishes-old-versions`,
`home-restored-deletes-evicted-files`, `home-restored-revives-deleted-files`, `damaged-log-rolls-device-back`. In
`crates/folder/src/tests`: `mishaps.rs`.
