# link-stays-open-after-its-side-of-a-conflict-is-deleted

**Found by.** The tester of cards and links, a model.

**How it showed.** A reporter deleted her side of a conflict, which she had shared. The link went on giving it.

**Cause.** A link stopped only once its whole document had no file, and the sides of a conflict are one document.

**Fix.** `heirs_of_shared` follows the shared version through its successors and offshoots. The link also stops once all of those are deleted.

**Cost.** None. A script of the simulator required the old behaviour, by which a colleague's edit of an earlier version reopened a deleted file's link. It now
requires the opposite.

**Tests.** The case of this name, which failed before the fix.
