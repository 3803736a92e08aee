# In a mount, another file became the next version of a shared one

**Found by.** The tester of the mount, a model. The tester of leads showed the first way.

**How it showed.** Offline, a shared file was deleted, and a memo got its name 20 s later. Or the memo was moved over it. Sharing the memo then updated the old
link.

**Cause.** A draft went on from its path's document, whatever had come there.

**Fix.** A file that comes more than 5 s after the removal begins a new document. A saved file that is moved over another keeps its own, as in a folder, unless
it is a side of that one's conflict.

**Cost.** A program that takes longer between removing a file and making it anew begins a new history. So does one whose temporary file lay long enough to be
saved.

**Tests.** [`link-shows-a-new-file-of-its-name-in-a-mount`](../../tests/cases/links/link-shows-a-new-file-of-its-name-in-a-mount.py),
[`link-shows-a-file-moved-over-it-in-a-mount`](../../tests/cases/links/link-shows-a-file-moved-over-it-in-a-mount.py).
