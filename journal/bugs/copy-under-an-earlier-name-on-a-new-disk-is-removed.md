# A copy under an earlier name on a new disk is removed

**Found by.** The second tester of recent fixes to restored laptops, a model.

**How it showed.** The home and folder were moved with `cp -r`. The user copied a file to a name that it once had, and the next sync removed the copy and exited 0.
So it does with a deleted file that is written again or comes from the trash, and after `cp -a` with a copy that keeps its time. Those bytes stay in the history.
It came with [the check of inexact backups](restored-laptop-is-taken-for-a-snapshot.md).

**Cause.** Where times are lost and a path has no record, `may_be_copy_of` in folder/inexact.rs takes every version of that path for a later one,
even one that the index had already left behind. It does not ask whether the file was made after the restore.

**Fix.** The [guard for files that are renamed back](file-that-is-renamed-back-is-deleted.md) spares this copy too.

**What is left**, in the first sync after a move, and with no test: a file that is brought back from the trash is removed, an old text or name
that is copied back with its time is undone, and after `cp -r` so is a new empty file where an empty one was deleted. The bytes stay in the history.
The check stays, since without it a backup reverts and deletes colleagues' work.

**Cost.** None of its own.

**Tests.** The case of this name.

**Since then.** [Holding](../holds.md) has replaced this guess, and closed the cases that it left open.
