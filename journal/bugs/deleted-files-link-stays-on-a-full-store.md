# A deleted file's link stayed open on a full store

**Found by.** A tester of the earlier fixes, a model.

**How it showed.** The link's store was full, and two others took the deletion. The link went on giving the file.

**Cause.** Since a link is kept open during its update, its head is put before the old parts are deleted. The store refused the head.

**Fix.** An edition that shows nothing deletes the parts first.

**Cost.** None.

**Tests.** The case of this name, which failed before the fix.
