# compact-counts-what-the-lender-still-holds

**Found by.** A lead of a tester, a model, which the model that fixed it reproduced.

**How it showed.** `compact` on an admin that does not lend said that it had freed 6 MB of vaulted content, while the
lender was off and the stores held as much as before.

**Cause.** It counted every blob that it declared freed. Only a lender can name a vault's places.

**Fix.** Blobs in another device's vault are not counted.

**Cost.** The lender deletes them without reporting the bytes.

**Tests.** The case `compact-counts-what-the-lender-still-holds`, which failed before the fix.
