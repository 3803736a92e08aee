# A restore that looks like a user's work is saved (open)

**Found by.** The project's own [journal](../holds.md).

**How it showed.** An old file with no time undid its user's own edit, an edited old copy undid a colleague's, and a deletion in mid-restore was saved.

**Cause.** Each leaves the disk, the index and the watcher's events just as an editor's undo, an edit that cuts a colleague's lines, or `rm` does. The case's three
calls are both stories at once.

**Why it stays.** A device that holds one story holds the other, and would ask at every undo, edit or deletion. What can be told is held: an old time, exact old bytes that
undo a colleague, an older marker, and deletions beside any of those. The history keeps what the rest replaces.

**Tests.** The case of this name, which is expected to fail.
