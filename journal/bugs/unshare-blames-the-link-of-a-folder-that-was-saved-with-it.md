# `unshare` blames the link of a folder that was saved with it

**Found by.** A tester of the pages, a model.

**How it showed.** Two folders were saved by one `sync` and shared on the web. `unshare` of one exited 1, and advised ending the other's link.

**Cause.** A link's inventory held the first five bytes of each document's id. The ids of one save differ only in their last four.

**Fix.** It holds five bytes of the id's hash. Readers look for both forms, and need not know which an inventory has.

**What is left.** A folder's link that an earlier release made can still be blamed so, until it expires within 90 days. Its marks cannot be told apart,
and are all that shows a conflict copy which has left the folder. A false alarm is the safer error.

**Test.** The case of this name, which failed before the fix. It also has a link of the earlier program.
