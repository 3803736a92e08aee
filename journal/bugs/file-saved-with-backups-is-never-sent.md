# A file that was saved with backups was never sent

**Found by.** The tester of the folder, a model.

**How it showed.** An editor saved a file of over 4 MiB during each upload of it, and kept the old one as `NAME~`. No version was saved until it stopped.

**Cause.** The upload followed its file to an ignored name, and so counted as withdrawn each time.

**Fix.** A move to a backup name, with a new file at the old path, counts as saving over it. Every second such upload goes on.

**Cost.** None.

**Tests.** The case of this name.
