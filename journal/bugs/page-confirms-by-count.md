# A confirmation deleted files that were never shown

**Found by.** The tester of the local page, a model.

**How it showed.** "I meant it, for everyone" deleted other files than its dialog listed, if their number was the same.

**Cause.** The page sent only the two counts.

**Fix.** It sends the digest of the list that it showed.

**Cost.** None.

**Tests.** `crates/page/tests/shown.test.js`: "a confirmation deletes no other files that are as many as those shown".
