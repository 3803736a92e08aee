# undone-overwrites-publish-databases

**Found by.** The tester who tried to break the fixes for databases, a model.

**How it showed.** `deletions --undo` publishes the overwritten databases that it should discard. On Ben's device 25
databases and their logs are turned into noise, and the brake holds them. He undoes that.

**Cause.** `plan_changed` in `database/plan.rs` sets the spoiled file aside instead of discarding it.

**Fix.** It is open. No fix has been tried.

**Tests.** In `tests/cases`: `undone-overwrites-publish-databases`, which is expected to fail.
