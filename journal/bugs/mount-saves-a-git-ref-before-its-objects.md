# A mount saved Git's references before their objects

**Found by.** The tester of clients and connectors, a model.

**How it showed.** Every colleague's repository failed `git fsck` during a large upload.

**Cause.** The two lanes kept no order.

**Fix.** A repository's other files wait while one of its objects is unsaved, as in a folder.

**Cost.** None.

**Tests.** [`mount-saves-a-git-ref-before-its-objects`](../../tests/cases/mount/mount-saves-a-git-ref-before-its-objects.py).
