# ordered-out-laptop-rejoins-under-a-new-tag

**Found by.** A model, as a tester of organisations.

**How it showed.** After an order was `done`, the stock program used an unused personal invite in the folder of the space that it had lost. The admin who had heeded the order let it in, and the operator never had it revoked.

**Cause.** As in [the laptop that is rejoining](order-says-done-of-a-laptop-that-is-rejoining.md). The gate and the order knew only the old tag.

**Fix.** An enrolled device keeps its tag. A thief who takes the code from the disk can still enrol a new device. Refusing her earlier personal invites would stop that, and was not built.

**Cost.** None.

**Tests.** The case of this name.
