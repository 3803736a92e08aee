# store-change-cannot-be-taken-back

**Found by.** The tester of the core, a model. A helper had fixed it by then, from reading, on a branch.

**How it showed.** Asking for a store's former state carried a waiting `store remove` or `store credential` out, and
reported the opposite.

**Cause.** `store add` and `store credential` compared the request only with what had been agreed.

**Fix.** Both look at what this device still plans, and replace that. Every change of a store is checked afterwards
against what the space has.

**Cost.** None known.

**Tests.** In `tests/cases`: `store-change-cannot-be-taken-back`.
