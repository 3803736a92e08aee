# Disks that cannot place a file safely

**Problem.** exFAT under FUSE has no links, and refuses `RENAME_NOREPLACE`. A rename there can overwrite a save of that instant. Copying a download to its path closed that for small files.
It left four known issues, each with a case: a large or moved file still overwrote, a user's cut was undone after a kill, and an empty or a spare file was saved.

| option | why not |
|---|---|
| rename after a look | It loses a save, in a gap of two system calls. |
| copy into place | After a kill, half a copy and a user's cut are the same bytes. It took 122 lines and 7 cases, and did not serve large files or moves. |
| write others' versions under new names only | Every edit would become a second file. |
| **download nothing there** | |

**Decision.** Off the known local file systems, two empty files show what a disk can do. `create`, `join`, `recover` and `attach` refuse one that cannot take a name safely. A folder that is there already saves its changes, and lists
others' changes as skipped. That includes their deletions, since a file that is taken out may have to be put back. `evict` and `travel` still work. A file that changes just then returns under a name with a drawn number, to which no program saves.

**Three faults of the same kind** were on other disks.

- On NTFS and NFS, a file that was put back was renamed after a look. It is now linked, as a download is. One that is set aside in its own folder gets a drawn number, since a link and an unlink could remove a save.
- A download's staged name described the file that it was to replace, so after a kill it could pass for that file. Only a disk that swaps needs such a name.
- A driver that ignores a rename's flags overwrites when it is asked to swap. The trial now lists the directory to see that both files are left. This was imitated, and not seen in a released driver.

**Tests.** The kernel's own exFAT driver accepts `RENAME_NOREPLACE`, by its source, and was not run. Fifteen cases of hidden edits, names and times still matter there. So `tests/harness/rename_flags.c` has the FUSE driver accept that flag, and
they run as before. Five cases that only served the copy are gone.

**Cost.** Users of the FUSE driver must change the driver or the disk. On a network or FUSE disk, a round that changes files first makes and removes two empty ones.
