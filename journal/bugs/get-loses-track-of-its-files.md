# `get` lost track of its files

**Found by.** The testers of folders and of open leads, both models.

**How it showed.** It exited 0 with 5 of 30 photos when their folder was renamed. A read-only device set its slip aside, and never fetched the new
version.

**Cause.** A wish ended with its path, and setting a file aside dropped the only record of it.

**Fix.** `get` follows each document to its new name. Setting aside leaves a wish.

**Cost.** None.

**Tests.** In `tests/cases`: `get-exits-0-without-a-renamed-folders-files`, `read-only-device-drops-a-file-that-it-got`.
