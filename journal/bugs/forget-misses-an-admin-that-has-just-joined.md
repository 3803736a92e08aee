# `forget` misses an admin that has just joined

**Found by.** CI, in which the page's test of "Stop syncing" failed once.

**How it showed.** Just after a second admin had joined and synced, `forget` beside `run` refused, saying that no other device could let this one back in. It did so in 6 of 20 runs.

**Cause.** An admin counts only once its first entry has been read, and a running device had not polled yet.

**Fix.** `forget` and `travel` read the news before they give that refusal.

**Cost.** That reading, when they refuse.

**Tests.** The case of this name. It repeats a race, so it fails most runs without the fix, and not all.
