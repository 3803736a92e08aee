# A file that replaces a folder hides a mount's ignored files

**Found by.** A tester, a model.

**How it showed.** A user had an ignored `site/mine.env` in his mount. A colleague replaced the folder `site` with a file. The mount then showed only her file, and his under no path.
If she only removes the folder, his file stays in view.

**Cause.** Not traced. Whether his file can still be got from the spool was not tried.

**Fix.** None was tried.

**Test.** [`file-that-replaces-a-folder-hides-a-mounts-ignored-files`](../../tests/cases/file-that-replaces-a-folder-hides-a-mounts-ignored-files.py), expected to fail.
