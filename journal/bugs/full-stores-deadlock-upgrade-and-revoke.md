# full-stores-deadlock-upgrade-and-revoke

**Found by.** The tester of the operator's tools, a model.

**How it showed.** An admin installed this release while the stores were full, so the upgrade waited, and cut a laptop
off. `compact` then refused because a change of keys was under way, and that waited for room. Without the revocation,
`compact` made room and the upgrade finished.

**Cause.** `check_compactable` in engine/src/upkeep/compact.rs refuses while `awaits_upgrade` and not `is_still`. The
upgrade, which would end both, needs puts.

**Fix.** A pending upgrade no longer stops compaction. What is garbage follows from the devices' views, which both
formats publish, and the word that it is freed still waits until the keys have changed.

**Cost.** None. A fork still stops compaction.

**Tests.** The case `full-stores-deadlock-upgrade-and-revoke`, which failed before the fix.
