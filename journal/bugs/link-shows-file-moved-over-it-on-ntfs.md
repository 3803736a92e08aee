# link-shows-file-moved-over-it-on-ntfs

**Found by.** The tester of the clients, a model.

**How it showed.** On NTFS, a link shows an older private file that was moved over the shared one. Ben's `sources.txt`
lies beside the folder, and is older than the shared `report.txt`. He moves it over that. Cranny tells this from an
editor's save by the file's time of birth, which such a disk does not give.

**Cause.** A replacement was told from an editor's save by its time of birth alone. Some disks keep none, and a move
between disks gives a new one.

**Fix.** `Stamp::predates` takes the earlier of the times of birth and of the last write, on every disk.

**Cost.** An older copy of the same file that is put in its place as a new file, with its old time, starts a new
document too. `history` joins the two, and a link says that its file is deleted.

**Tests.** The case of this name, and `an_older_file_from_another_disk_does_not_continue_the_one_that_it_replaces`.
