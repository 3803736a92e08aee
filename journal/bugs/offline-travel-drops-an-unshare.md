# `travel --offline` dropped an `unshare`

**Found by.** The tester of the daily client, a model.

**How it showed.** In an outage `unshare` said that its request was kept. `travel --offline` then exited 0 with no word of
it, and the link still opened after an admin had synced.

**Cause.** `travel` checks the remembered revocations and the tally of files. A queued end of a link is in neither, and goes
with the database.

**Fix.** The device file notes which kinds of request only a space's database holds: the end of a link, and a change of role or
store, which were dropped in the same way. `travel` and `forget` refuse while there is one. With `--force` they say what they drop.

**Cost.** A disk shows that such a request waits, and nothing of its subject. Earlier releases cannot read the device file meanwhile.

**Tests.** The case of this name, and `killed-unshare-is-dropped-by-travel`. Each failed before its fix.
