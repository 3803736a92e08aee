# A repair brought back keys that their device was destroying

**Found by.** The tester of the operator's tools, a model.

**How it showed.** With one store slow to delete, `check --repair` made the other's share anew. A backup opened the space after `passphrase`, or after `cut off`.

**Cause.** A repair is safe only against a deleter that waits S and reads back. A revoker did, and a device did not.

**Fix.** The one function by which a device deletes its shares does so too.

**Cost.** One more wait of S, and a get for each share, whenever a device destroys pickups.

**Tests.** The cases `repair-beside-passphrase-brings-the-old-keys-back` and `repair-brings-back-keys-that-a-cut-off-passes-over`.
