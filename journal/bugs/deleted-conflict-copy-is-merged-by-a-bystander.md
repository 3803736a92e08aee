# deleted-conflict-copy-is-merged-by-a-bystander

**Found by.** A tester of the latest fixes, which is a model.

**How it showed.** Beside `cranny run`, a third person took the disputed line from a conflict copy and deleted the copy. Its other
changes, which she had turned down, were merged into the file for everyone.

**Cause.** folder/disputes.rs `hold_back` counts a bystander's copy as early however long it has been shown, so her edit starts a
merge. It is new with the fix of `bystander-who-starts-editing-sees-conflicts`.

**Fix.** A bystander's copy counts as early only if its user had changed the file before the copy was placed.

**Cost.** One look at the file for each such copy.

**Tests.** The case of this name, which failed before the fix.
