# On exFAT, changes after a killed sync were undone

**Found by.** The project's own journal; the tester of known bugs, a model, wrote the case.

**How it showed.** A file that had just arrived was deleted or renamed, and came back.

**Cause.** Only inodes showed that a staged file had been placed, and they do not last there.

**Fix.** The intent notes the staging names. A file that is under neither name counts as arrived, and its deletion is held, since such a disk can lose
a file in mid-rename.

**Cost.** One question in that case.

**Tests.** The case of this name.
