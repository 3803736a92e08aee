# Lifting the last rule takes two saves (open)

**Found by.** The project's own journal, as the cost of [an earlier fix](rules-restored-beside-run-publish-ignored-files.md).

**How it showed.** A user took out the rule that she had added last, and it kept counting.

**Cause.** Rules that return to an earlier text were taken for a backup's until they were saved again.

**Attempt.** Such rules counted once they were 11 s old, nothing had been written for 3 s, and no other file seemed to have been restored with them.
That [published an ignored file](restore-with-a-long-ignored-part-lifts-a-rule.md) during a real restore. A leak is worse than a second save, so it was undone.

**No safe fix is possible.** An editor and `cp` with no times both open the rule file and write the same earlier bytes. If the restore then stalls, or is busy outside
the folder, the disk is the same in both stories for as long as it likes. A device that lifts the rule within any bound in one leaks in the other.
So it waits for a sign that only the user gives, and `status` names that.

**Tests.** The case of this name, which is expected to fail.
