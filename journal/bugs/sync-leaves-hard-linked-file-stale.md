# `sync` left a hard-linked file stale

**Found by.** The tester of the client, a model, with random changes on one device, compared with another after each sync.

**How it showed.** A colleague changed two files that were hard links on this device. `sync` fetched one, and exited 0 with the other still
old. The next `sync` fetched it.

**Cause.** Replacing one name moves the shared inode's change time, so the other's swap fails with `Trouble::Changed`. That path is put off
as restless, the pass ends without it, and `check_in_step` does not count what is still to fetch.

**Fix.** A pass tries the restless paths again for as long as that leaves fewer of them (`Folder::settle`). The look at the end of `sync` had
also cleared them, which is why it exited 0. It now keeps a fetch that is still owed, so that `sync` exits 75. No case shows that part.

**Cost.** One more try in a pass at a file that keeps changing. Each name of a hard-linked file may be downloaded once for each other name.

**Tests.** In `tests/cases`: `sync-leaves-hard-linked-file-stale`.
