# Names showed while locked

**Found by.** The tester of the local page, a model.

**How it showed.** The dialog of a card or a check-in stayed whole.

**Cause.** A dialog was kept if any part of it could not be shown again.

**Fix.** Only that part stays, without its names. The page reloads once it is closed.

**Cost.** None.

**Tests.** `crates/page/tests/lost.test.js`: the last.
