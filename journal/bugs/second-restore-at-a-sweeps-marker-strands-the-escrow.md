# A second restore at a sweep's marker stranded the escrow

**Found by.** An admission in the project's own records, shown on the real programs by a developer, a model.

**How it showed.** The only store went back just as its sweep deleted the old marker. The admin's `sync` never ended again, and six photos lay only in its home.

**Cause.** With no newest commit and no earlier marker, the admin took its epoch for one that others had emptied, and put nothing there.

**Fix.** A sweep first puts a token that only its device can name. If that is gone, a restore explains the missing signs. The sweep ends only after another look for the commit.

Taking any unfinished sweep for a sign of life would need no request. But a sleeper that was really left behind would then save where a thief reads.

**Cost.** A put, a get and a deletion for each sweep of a home. A full store gets no token.

**Tests.** `tests/cases/history/second-restore-at-a-sweeps-marker-strands-the-escrow.py`.
