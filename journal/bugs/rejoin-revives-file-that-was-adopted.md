# Joining again revived a file that had been adopted with another time

**Found by.** The tester of folders, a model.

**How it showed.** A file from a plain `cp -r` was never touched, and came back for everyone at the second join.

**Cause.** An old copy was recognised only by its version's time, and the former tally, which knew it, was dropped
unused.

**Fix.** A file that the tally knows is compared with the kept versions by its bytes alone.

**Cost.** None.

**Tests.** In `tests/cases`: `rejoin-revives-file-that-was-adopted`.
