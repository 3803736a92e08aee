# Held deletions in a mount hid a colleague's new file

**Found by.** The tester of the clients, a model, as a lead. It was then reproduced on the real program.

**How it showed.** Her file in the removed folder could not be seen until the question was answered.

**Cause.** The folder's own removal waited for the held ones, and hid all below it.

**Fix.** That removal is given up once the folder has another file.

**Cost.** None.

**Test.** [`held-deletions-in-a-mount-hide-a-new-file`](../../tests/cases/mount/held-deletions-in-a-mount-hide-a-new-file.py).
