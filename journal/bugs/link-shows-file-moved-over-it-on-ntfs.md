# link-shows-file-moved-over-it-on-ntfs

**Found by.** The tester of the clients, a model.

**How it showed.** On NTFS, a link shows an older private file that was moved over the shared one. Ben's `sources.txt`
lies beside the folder, and is older than the shared `report.txt`. He moves it over that. Cranny tells this from an
editor's save by the file's time of birth, which such a disk does not give.

**Cause.** `replaced.rs` tells a replacement by its time of birth, which these disks do not give.

**Fix.** It is open. No fix has been tried.

**Tests.** In `tests/cases`: `link-shows-file-moved-over-it-on-ntfs`, which is expected to fail.
