# Exposure read "Just now" a second time

**Found by.** The tester of the local page, a model.

**How it showed.** After a revocation in an outage, it said that the thief had changed 0 files.

**Cause.** The page sent `Now` again after `done`.

**Fix.** The page fixes the moment when the form is sent, and asks by each entry's id.

**Cost.** None.

**Tests.** `crates/page/tests/lost.test.js`: "exposure counts from the moment that the revocation was given".
