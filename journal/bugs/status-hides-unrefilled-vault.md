# status-hides-unrefilled-vault

**Found by.** The tester of the core under load, a model.

**How it showed.** A store came back empty under a running lender. `status` warned for a few seconds, and was then clear,
while the store had none of the vaulted blobs. The three disks were replaced in turn, each after `status` had been clear
for 25 s, and all six vaulted files were lost. With a `sync` after each, none was. The documents say that an admin's `run`
refills a wiped store, and that `status` says so until it has.

**Cause.** `mark_store` in `crates/engine/src/vault/markers.rs` notes the store as `depleted`. No warning reads that set,
so `status` is clear both before the refill and during it, which takes hours in a large vault. The refill is in
`watch_vaults` (`vault/mend.rs`), which `shelve_on_schedule` (`vault/shelve.rs`) calls only at its next pass or
inspection, up to five minutes later.

**Fix.** It is open.

**Tests.** In `tests/cases`: `status-hides-unrefilled-vault`, which is expected to fail.
