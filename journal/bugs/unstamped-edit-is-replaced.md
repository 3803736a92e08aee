# An edit that no stamp showed was replaced

**Found by.** The testers of folders and of open leads, both models.

**How it showed.** A write that kept its time, or went through a memory map, was destroyed by a colleague's version that had waited or was still
downloading. No history had it.

**Cause.** The file was read when the fetch was planned, and a large one's hash was kept through every wait. At the swap only its stamp was compared.

**Fix.** A displaced file is hashed in the staging directory, on every disk, and goes back if it differs. Its staging name holds the hash, so a later
run does the same after a kill. A kept hash ends when its writer lets go, or its turn for reading comes.

**Cost.** Every replaced, deleted or evicted file is read once more. On a disk that cannot swap names, its path is empty for that long.

**Tests.** In `tests/cases`: `mapped-write-to-a-waiting-large-file-is-lost`, `edit-of-a-waiting-large-file-is-lost-on-exfat`,
`edit-of-a-skipped-large-file-is-lost-on-exfat`, `edit-during-a-download-is-lost-on-exfat`.
