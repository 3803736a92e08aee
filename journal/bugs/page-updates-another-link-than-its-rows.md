# The page updates another link than its row's

**Found by.** The tester of stores, a model.

**How it showed.** "Update" on a colleague's link updated the user's own link to that file.

**Cause.** The request named only the file and the terms.

**Fix.** It names the link. A device that cannot update that one says so, and makes no other.

**Cost.** None.

**Tests.** "Update acts on its row's link" in `crates/page/tests/shown.test.js`, which failed before the fix.
