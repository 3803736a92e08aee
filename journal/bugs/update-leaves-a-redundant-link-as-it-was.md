# "Update" left a redundant link as it was

**Found by.** The tester of the clients, a model.

**How it showed.** The link went on serving the earlier text, and a second link was made.

**Cause.** The page always asked for a link on one store.

**Fix.** The list of links says which are redundant, and the page sends that.

**Cost.** None.

**Test.** "updating a redundant link updates that link, and makes no other" in [`shown.test.js`](../../crates/page/tests/shown.test.js).
