# An older folder undid later work for everyone

**Found by.** The testers of folders, operator tools and load, all models, independently.

**How it showed.** A folder was restored without the home, or a drive that had been given up came back. Its old files
were published as edits, and later files as deleted.

**Cause.** The marker named only the space and the device, so any copy of the folder passed for the one that the index
described.

**Fix.** The folder and the index share an age. A folder of another age is adopted. See [the design](../ages.md).

**Cost.** Each save flushes two more small writes, and each placing three. An edit that was unsaved when the two
parted becomes a conflict copy, and a deletion or rename of that time is undone.

**Tests.** In `tests/cases`: `restored-folder-drive-reverts-everyone`, `folder-restored-alone-undoes-colleagues`,
`restored-folder-undoes-colleagues-work`, `returning-drive-reverts-everyone`. In `crates/folder/src/tests`: `ages.rs`,
`mishaps.rs`.
