# `done` does not ask about a store that a stolen admin added

**Found by.** A model that gave the proofs [a second reading](../second-reading-of-proofs.md), by reading only.

**How it shows.** The store stays after `done`, and can keep what later revocations delete.

**Cause.** Nothing asks who added a store.

**Fix.** `done` asks about each store that the revoker did not see before the loss. [The journal](../what-done-asks.md) has the design.

**Tests.** The case of this name.
