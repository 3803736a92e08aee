# restore-before-the-manifest-leaves-a-hole

**Found by.** The tester of stores, backups and upgrades, a model, by varying the outage of `restore-during-an-upload-leaves-a-hole`.

**How it showed.** The only store went down after it had acknowledged a file's content, and came back with a backup. The writer put the
manifest, and said `SAFE` with no warning. No other device could read the file.

**Cause.** Receipts are doubted and asked for only around the puts of blobs. A manifest that is queued through an outage is put
with no look at the content that it names.

**Fix.** None yet.

**Cost.** None yet.

**Tests.** The case `restore-before-the-manifest-leaves-a-hole`, which is expected to fail.
