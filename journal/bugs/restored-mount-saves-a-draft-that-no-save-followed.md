# A restored mount saves a draft that no save followed

**Found by.** The model that fixed [the same with a later save](restored-mount-saves-a-discarded-draft.md).

**How it showed.** A draft in the backup was deleted, and the device saved nothing more. The restored home published it.

**Cause.** Only a later manifest told that the home had been restored.

**Fix.** The device's database records when the spool's file of blocks was made. If that differs at a start, the spool is a copy, and its drafts are held until `deletions` is answered.

**Cost.** That question, also after a home with drafts is moved to another disk.

**No fix is possible** if the backup is an image of the disk, or is written into the old files. The disk and the stores are then exactly as they were when the draft was wanted.
A disk that keeps no times of birth gives no sign either. [A case](../../tests/cases/mount/mount-restored-in-place-saves-a-discarded-draft.py) shows that.

**Test.** [The case of this name](../../tests/cases/mount/restored-mount-saves-a-draft-that-no-save-followed.py).
