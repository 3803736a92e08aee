# Other devices said `done` after `store restored`

**Found by.** The tester of known issues, a model.

**How it showed.** An admin declared a store restored and could not reach it. A colleague's `devices` still said `revoked`, while live keys opened four documents.

**Cause.** The doubt was only on that admin's disk.

**Fix.** Two remarks, in `restores/word.rs`: that a store has gone back, and that it is swept. In between every device withdraws `done`, and any admin sweeps.

**Cost.** Two manifests for each restore. Several admins may sweep at once.

**Tests.** `other-devices-say-done-after-store-restored`.
