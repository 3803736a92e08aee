# A mount had its own reading of the ignore rules

**Found by.** The tester of the mount, a model. The tester of clients showed the last two ways.

**How it showed.** Private files were sent once the rules were lost, emptied or older. A document that looked like litter was kept back under `SAFE`. A lifted
rule freed nothing. The log of an ignored database was sent once that was deleted.

**Cause.** It asked once whether the rules on the disk cover a name.

**Fix.** It asks the folder's policy: for each new file, before the upload, at the signing, and every few seconds for what is kept back. What the policy doubts
is listed, and stops `forget` and `travel`. A log goes by its database's name too.

**Cost.** No new file is saved while the space's folder is missing.

**Tests.** [`mount-sends-ignored-files-when-rules-are-lost`](../../tests/cases/mount/mount-sends-ignored-files-when-rules-are-lost.py),
[`mount-calls-a-kept-back-document-safe`](../../tests/cases/mount/mount-calls-a-kept-back-document-safe.py),
[`mount-is-safe-after-a-rule-is-lifted`](../../tests/cases/mount/mount-is-safe-after-a-rule-is-lifted.py),
[`mount-publishes-the-log-of-an-ignored-database`](../../tests/cases/mount/mount-publishes-the-log-of-an-ignored-database.py).
