# A copy that is put back after a snapshot is removed

**Found by.** The second tester of recent fixes to restored laptops, a model.

**How it showed.** A snapshot was made with `cp -al`, and removed. The user then put back a deleted file and an earlier text with `cp -a`. The next sync
removed the one, replaced the other, and exited 0. After `chmod -R` it is the same, and a file that came back from the trash before it goes too. Those versions stay in the history.
It came with [the check of inexact backups](restored-laptop-is-taken-for-a-snapshot.md), which names `chmod -R` among its costs.

**Cause.** `backdated_ns` in folder/disk/dating.rs takes any change to the marker's inode for a backup that was written over it. A change in the number of its links is one.

**Fix.** That part of the check is undone, since a marker's times cannot tell a `chmod` from a restore. Only a marker that is a new copy starts it.

**Cost.** `laptop-restored-in-place-revives-later-files` is open again. It brings files back, and takes none away.

**Tests.** The case of this name.

**Since then.** [Holding](../holds.md) has replaced this guess, and closed the cases that it left open.
