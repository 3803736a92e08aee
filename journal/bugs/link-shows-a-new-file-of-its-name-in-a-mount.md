# In a mount, another file became the next version of a shared one

**Found by.** The tester of other testers' leads, a model.

**How it showed.** Offline, a shared file was deleted, and a memo got its name 20 s later. Sharing the memo updated the old link.

**Cause.** A draft went on from its path's document, whatever had been there in between.

**Fix.** A file that comes more than 5 s after the removal begins a new document.

**Cost.** A program that takes longer between removing a file and making it anew loses its history, as it does online.

**Tests.** [`link-shows-a-new-file-of-its-name-in-a-mount`](../../tests/cases/link-shows-a-new-file-of-its-name-in-a-mount.py).
