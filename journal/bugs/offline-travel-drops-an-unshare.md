# `travel --offline` dropped an `unshare`

**Found by.** The tester of the daily client, a model.

**How it showed.** In an outage `unshare` said that its request was kept. `travel --offline` then exited 0 with no word of
it, and the link still opened after an admin had synced.

**Cause.** `travel` checks the remembered revocations and the tally of files. A queued end of a link is in neither, and goes
with the database.

**Fix.** None yet.

**Tests.** The case of this name, which is expected to fail.
