# Stepping down leaves a link open

**Found by.** The tester of stores, a model.

**How it showed.** An admin that demoted itself was told "This ends 1 link", and the link went on opening.

**Cause.** `role` counted links that were no longer open. The former admin is no keeper, and cannot finish their end.

**Fix.** It counts those that have ended apart from those that may still open, and says who can end those.

**Cost.** None.

**Tests.** The case of this name, which failed before the fix.
