# Renaming a huge folder in a mount stopped its saves

**Found by.** A tester, a model.

**How it showed.** After a rename of about 600 GB, no small file was saved any more, and `sync` said that there were too many changes for one save.

**Cause.** A rename counted as no bytes, though it lists each chunk again. The same save was refused for ever.

**Fix.** A save is halved until its paths and chunks are reckoned to take at most half of a manifest.

**Cost.** A rename of over 128 GiB takes several saves.

**Tests.** [`renaming-a-huge-folder-in-a-mount-stops-its-saves`](../../tests/cases/mount/renaming-a-huge-folder-in-a-mount-stops-its-saves.py).
