# check-calls-flaky-stores-copies-bad

**Found by.** The tester, a model, who tried to break the fix of `unreadable-copy-is-never-repaired`, which had brought
it.

**How it showed.** Beside a store that failed two requests in five, `check` called intact copies bad.

**Cause.** One failed get counted once the store had answered one other.

**Fix.** The copy must fail six more times, with another request served before each.

**Cost.** Twelve requests for each bad copy before it is called so. A store that fails half of all requests at random
still passes for one about once in 4,000 failed gets.

**Tests.** In `tests/cases`: `check-calls-flaky-stores-copies-bad`.
