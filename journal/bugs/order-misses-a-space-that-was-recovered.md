# order-misses-a-space-that-was-recovered

**Found by.** A model, as a tester of organisations.

**How it showed.** An enrolled laptop recovered an attached space. Until its first `sync`, an order for it said `done` in no spaces.

**Cause.** A recovery passes no gate, and `recover` made no report.

**Fix.** `recover` reports while it fetches, and again at its end. It exits 75 if that fails.

**Cost.** Two reports for each recovery of an attached space.

**Tests.** The case of this name.
