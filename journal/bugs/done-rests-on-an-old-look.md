# `done` rests on an old look

**How it showed.** Old objects landed, or were restored, after the move. A `done` that had waited for something else, or was asked for again, did not notice.

**Fix.** Both repeat the full look. [The journal](../what-done-asks.md) has the design.

**Tests.** `done-that-has-waited-misses-a-late-put` and `partial-restore-goes-unnoticed-after-done`.
