# A save just after a restore could go beyond a gap

**Found by.** The model that fixed [a like gap](restore-during-store-remove-leaves-a-gap.md), by looking for the same mistake elsewhere.

**How it showed.** The only store went back to a backup between two saves of a running device, 6 s apart, and turned no request away. A colleague got neither file.

**Cause.** The read-back in logs/audit.rs looked at the entry before a new one at most once in 20 s. The first save had been read back before the restore and
the second was put after it, so each was found, and the log had its end.

**Fix.** That look is skipped only while earlier entries have been waiting for their own read-back, which would show the restore.

**Cost.** One more get from each home store for a save that comes between 2S + 3 s and about 20 s after the last.

**Tests.** The case of this name.
