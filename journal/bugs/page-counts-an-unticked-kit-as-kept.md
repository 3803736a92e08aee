# A kit counted as kept before its box was ticked

**Found by.** The tester of the local page, a model.

**How it showed.** After a reload the space had no working kit or signpost, and no reminder. A space's test also passed with another space's
kit.

**Cause.** The page answered `CaughtUp` at once, and nothing recorded a showing that was broken off. The test named no space.

**Fix.** The page answers once the box is ticked. A note that the kit is unconfirmed stays until then, or until a copy is tested. The space
is not dropped, since it may have synced by then. The test names its space.

**Cost.** A change of store waits for the tick before its last steps.

**Tests.** `crates/page/tests/keys.test.js`: the first three.
