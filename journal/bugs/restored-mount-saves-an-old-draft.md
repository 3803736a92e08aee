# A restored mount saved an old draft

**Found by.** The [trial of the mount](../trial-of-the-mount.md), by a model.

**How it showed.** A draft in the backup had been redacted before it was saved. The restored home published the earlier text, which could take the name of the file.

**Cause.** A draft that matched no later version was taken for unsaved work.

**Fix.** The spool records this device's last manifest. A draft at whose path a later one has saved something else is held, until `deletions` is answered.
A draft that was deleted or renamed before any save took [another fix](restored-mount-saves-a-discarded-draft.md).

**Cost.** Two new kinds of row in the spool, and a question after such a restore.

**Test.** [`restored-mount-saves-an-old-draft`](../../tests/cases/mount/restored-mount-saves-an-old-draft.py).
