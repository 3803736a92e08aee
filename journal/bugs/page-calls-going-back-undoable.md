# "Go back in time" claimed that it can be undone

**Found by.** The tester of the local page, a model.

**How it showed.** Going forward again left the files and conflict copies that it had revived.

**Cause.** The page never sent `remove_newer`.

**Fix.** It offers that, and says what stays without it.

**Cost.** None.

**Tests.** `crates/page/tests/shown.test.js`: "going back in time says what stays".
