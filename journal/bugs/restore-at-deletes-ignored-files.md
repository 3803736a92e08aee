# restore-at-deletes-ignored-files

**Found by.** A lead from a tester, reproduced by a fixer. Both are models.

**How it showed.** `restore --at --remove-newer` deleted and reverted, for everyone, files that the device ignores.

**Cause.** The plan was made from the catalogue alone.

**Fix.** Ignored paths are outside the restore, unless the path that the user names is itself ignored.

**Cost.** None.

**Tests.** The case of this name.
