# Changes to files that a killed sync had placed were undone

**Found by.** The tester of folders, a model.

**How it showed.** A file that had just arrived was deleted or renamed before the next sync, and came back.

**Cause.** An intended record counted only if its file was still at the path.

**Fix.** A file that was staged and is no longer has been placed, if a witness file shows that nobody has cleared or
copied the staging directory. See [the design](../half-changes.md).

**Cost.** One more flush for each placing. Files are renamed into place, where many used to be linked side by side. On
a network, FUSE or FAT disk, and on any other that is not known to keep inodes, such a file still comes back.

**Tests.** In `tests/cases`: `change-after-killed-sync-is-undone`. In `crates/folder/src/tests`: `mishaps.rs`.
