# Lifting the last rule takes two saves (open)

**Found by.** The project's own journal, as the cost of [an earlier fix](rules-restored-beside-run-publish-ignored-files.md).

**How it showed.** A user took out the rule that she had added last, and it kept counting.

**Cause.** Rules that return to an earlier text were taken for a backup's until they were saved again.

**Attempt.** Such rules counted once they were 11 s old, nothing had been written for 3 s, and no other file seemed to have been restored with them.
That [published an ignored file](restore-with-a-long-ignored-part-lifts-a-rule.md) during a real restore. A leak is worse than a second save, so it was undone.

**Tests.** The case of this name, which is expected to fail.
