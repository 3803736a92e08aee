# restore-before-the-manifest-leaves-a-hole

**Found by.** The tester of stores, backups and upgrades, a model, by varying the outage of `restore-during-an-upload-leaves-a-hole`.

**How it showed.** The only store went down after it had acknowledged a file's content, and came back with a backup. The writer put the
manifest, and said `SAFE` with no warning. No other device could read the file.

**Cause.** Receipts are doubted and asked for only around the puts of blobs. A manifest that is queued through an outage is put
with no look at the content that it names.

**Fix.** In a space of one store, a manifest that is saved over 5 s after it was made, or soon after an outage, has its content
checked and put again from the local files. With more stores, the others keep what a backup takes from one.

**Cost.** One get for each blob of such a manifest. A restore that shows as nothing but a pause of under 5 s is not caught here.

**Tests.** The case of this name, which failed before the fix.
