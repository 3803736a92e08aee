# The page could not finish a journey

**Found by.** The tester of the local page, a model.

**How it showed.** With files left, Travel said "No space is on this device".

**Cause.** The page knew only of spaces.

**Fix.** `About` lists leftover folders, and Travel offers them.

**Cost.** None.

**Tests.** `crates/page/tests/keys.test.js`: "a journey that has left files can be finished".
