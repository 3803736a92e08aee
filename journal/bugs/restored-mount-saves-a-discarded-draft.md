# A restored mount saves a discarded draft

**Found by.** The model that wrote [the hold on old drafts](restored-mount-saves-an-old-draft.md).

**How it showed.** A draft in the backup was deleted or renamed before any save. The restored home publishes it under its old name.

**Cause.** No manifest names its path, so it looks like work that only the backup has.

**Fix.** The device would have saved a draft that it still had. So once a restored home has read later manifests of its own, each draft that those lack is held
until `deletions` is answered. The folder's index keeps the last manifest that the backup knew of. Ignored files are not held.

**Cost.** A question after such a restore, also about work that only the backup has. `restored-mount-revives-deleted-file` expected just such a deleted draft to be saved unasked, and now confirms it.

**If the device saved nothing after the backup,** [the spool's own age tells](restored-mount-saves-a-draft-that-no-save-followed.md).

**Test.** [`restored-mount-saves-a-discarded-draft`](../../tests/cases/mount/restored-mount-saves-a-discarded-draft.py).
