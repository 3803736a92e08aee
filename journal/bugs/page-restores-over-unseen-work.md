# A restore replaced a version that its user had not seen

**Found by.** The tester of the local page, a model.

**How it showed.** Restore on a stale row of Deleted replaced a colleague's newer file for everyone.

**Cause.** The list was never refreshed, and the request did not say what it expected at the path.

**Fix.** `Restore::over` lists the versions that were shown, and is checked after the plan is made. History sends it too.

**Cost.** An open Deleted list is read again with each status.

**Tests.** `crates/page/tests/shown.test.js`: the first.
