# A file that replaces a folder hides a mount's ignored files

**Found by.** A tester, a model.

**How it showed.** A user had an ignored `site/mine.env` in his mount. A colleague replaced the folder `site` with a file. The mount then showed only her file, and his under no path.
If she only removes the folder, his file stays in view.

**Cause.** A path with no draft showed what the catalogue had, whatever drafts lay below it.

**Fix.** [Such files move](../rules-in-a-mount.md#a-colleagues-file-in-a-folders-place) to `NAME.local-1`, and the rules for their old paths still count.

**Test.** [The case of this name](../../tests/cases/mount/file-that-replaces-a-folder-hides-a-mounts-ignored-files.py).
