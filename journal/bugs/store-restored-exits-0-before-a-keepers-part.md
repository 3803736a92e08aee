# `store restored` exited 0 before a keeper had done its part

- **Found by:** a model, as a tester of the operator's tools. Another had read the second restore during a refill in the code.
- **How it showed:** each time with exit 0, and all but the last on an admin that is no keeper.
  - Three disks were replaced in turn. None had any of the vault's 24 MB when the next went, so all 8 files were lost.
  - A backup was copied on top of one store. `revoke` then said `moved`, and a stolen laptop's keys opened a loan that it had never fetched. The same brought a stolen keeper's vault back.
  - A vaulted object was cut short, and no file was named.
  - On the keeper itself, a disk that was too small had taken 3 of 8 files.
- **Cause:** The command waited for any word of a keeper's in a later epoch. A keeper gave that word if its own counts were sound, and before its refill in any case. Only the keeper knew that a refill was due.
  A refill also ended for good although the store had gone back again during it.
- **Options:**
  - Have the keeper act on the remark that tells of a restore, and keep its present word. That closes the leak for the admin that asked. A third admin still says `done`, and nobody hears of the refill.
  - Have that remark hold `done` until a keeper answers it. The remarks that earlier releases have left would then withdraw every old `done` at an update.
  - Add a remark that asks and one that answers. This was chosen.
- **Fix:** An admin that learns of a restore asks, with a number (`vault/asks.rs`). A keeper takes each ask for its own finding, and answers it by name: once after the sweep, and once after the refill.
  No device says `done` before the first answer. Every `status` warns until the second, and the command exits 75 and names the keepers. A sweep or refill does not count if a store was doubted again during it.
- **Cost:** Three small manifests for each restore, and the keeper reads the vault once. A keeper on an earlier release never answers, so `done` waits until it is updated. Cut-offs and saves do not wait.
- **Left:** Each run of the command asks anew, since only the user knows whether the store went back again. So a large vault needs a long `--timeout`. No option makes the command exit 0 without a keeper; what it declares holds at once all the same.
  A removed store may be off for good, so an ask about one holds the command, and holds `done` only as before.
- **Tests:** `crates/sim/tests/sim/races/lending/asks.rs`, and in `tests/cases/vault` the three `store-restored-` and the two `done-after-store-restored-` cases.
