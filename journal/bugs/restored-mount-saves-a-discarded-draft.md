# A restored mount saves a discarded draft

**Found by.** The model that wrote [the hold on old drafts](restored-mount-saves-an-old-draft.md).

**How it showed.** A draft in the backup was deleted or renamed before any save. The restored home publishes it under its old name.

**Cause.** No manifest names its path, so it looks like work that only the backup has.

**Open.** No fix was built. Holding every draft once the device has later manifests would ask about all unsaved work, and still miss a deletion that no save followed.

**Test.** [`restored-mount-saves-a-discarded-draft`](../../tests/cases/restored-mount-saves-a-discarded-draft.py).
