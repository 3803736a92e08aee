# A revoked go-between spared the thief's device

**Found by.** The tester of revocation, a model.

**How it showed.** The laptop let in a go-between, and that a tablet. Once anyone revoked the go-between by name,
`revoke laptop --since T` listed the tablet, said `done`, and left it in, or brought it back.

**Cause.** Any request that named a device spared its children, even where that device went along itself. The printed
list came from another rule.

**Fix.** `lineage.rs` in the protocol crate is the one rule, for the standing, the next record, the list and
`exposure`. Records keep their old reading: see [the design](../admission-gate.md#who-goes-along). A request also
names such a go-between again, sparing none, so that an older admin agrees.

**Cost.** None in the format. An old request that left such a device in takes effect on upgrade.

**Tests.** The cases `since-spares-laundered-device` and `second-revoke-brings-device-back`; the properties in the
protocol crate's `tests/lineage.rs`; `overtaken.rs` in the simulator.
