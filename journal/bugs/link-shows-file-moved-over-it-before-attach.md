# A link showed a file that was moved over it before `attach`

**Found by.** The tester of the daily client, a model.

**How it showed.** A synced private file was moved over a shared one, with no edit. The folder was then moved and attached
before the next sync, and the link gave the private text. The last release does not.

**Cause.** `adoption::begin` drops the record of the missing file and keeps that of the shared one, so the move passes for an
edit.

**Fix.** The record of a missing file is kept if that very file lies at another recorded path, so the move is seen as usual.
If an editor has saved it since, or the folder came from another disk, no inode ties the two, and it still passes for an edit.

**Cost.** None.

**Tests.** The case of this name.
