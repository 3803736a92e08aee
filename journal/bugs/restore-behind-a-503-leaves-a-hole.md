# restore-behind-a-503-leaves-a-hole

**Found by.** The tester of stores, backups and upgrades, a model, by varying the outage of `restore-during-an-upload-leaves-a-hole`.

**How it showed.** The only store answered 503 for a second while it went back to a backup. The writer said `SAFE`, with no warning, and no
other device could read the file. With no `Retry-After` the upload's reservation was lost too, and readers saw nothing of that
device's log from there on until one of its commands ran for some seconds.

**Cause.** `Receipts::note_outage` is called only when a put fails for the engine. The store client repeats a put that got a 503.

**Fix.** The client tells how often its store has turned a request away. In a space of one store, an upload takes a rise in
that count for an outage.

**Cost.** On a sole store that rations requests, an upload of several blobs asks for some of them again.

**Tests.** The case of this name, which failed before the fix.
