# A second card waited for news that it never read

**Found by.** A tester of the earlier fixes, a model.

**How it showed.** On an admin that had just joined, a second `card new` waited until its timeout.

**Cause.** Ending the first card moves the pickup, which waits for a change of keys to end. The command retried without reading the news.

**Fix.** It reads the news before each retry.

**Cost.** None.

**Tests.** The case of this name, which failed before the fix. Also `crates/page/tests/cards.test.js`.
