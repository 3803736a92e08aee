# restored-store-swept-of-only-copy, restored-store-swept-of-vaulted-copy

**Found by.** The tester of the vault, a model.

**How it showed.** A store was restored to before a vaulting, or before `lender off`. Cranny deleted the copy that came
back, and the file was lost.

**Cause.** The common sweep passed over vaulted uploads, and the sweep of a vault rescued nothing. Where a sweep did
look for the later copy, any bytes under its name would do.

**Fix.** Both read the surviving copy whole, and otherwise make one first (`logs/strays.rs`, `vault/rescue.rs`).

**Cost.** A sweep downloads each blob that has come back, and takes 2S longer. A device that is no lender cannot read
the vault, so it makes such blobs common until they are vaulted again.

**Tests.** In `tests/cases`: `restored-store-swept-of-only-copy`, `restored-store-swept-of-vaulted-copy`. In the
simulator: `lies::`.
