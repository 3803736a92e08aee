# `cut off` came before any log held the request

- **Found by:** the tester of revocation and membership, a model.
- **How it showed:** After a boot, `revoke --until cut-off` ended with the request only on the revoker's disk,
  and before the cut-off of a device that it named had begun.
- **Cause:** Only `done` waited for the statement, and a statement counted once it was queued.
- **Fix:** The verdict stays `pending` until the manifest that puts each device out is saved. If the stores
  refuse it, `cut off` comes first and says that no admin knows yet. Devices that go along count from the
  moment of the request.
- **Cost:** After a boot or a restore, `cut off` takes about 3S + 3 s in place of S + 2 s. One more row in the
  database.
- **Tests:** `tests/cases/revoke/cut-off-then-nobody-knows.py`, `tests/cases/revoke/cut-off-names-working-accomplice.py`;
  `crates/sim/tests/sim/wishes.rs`.
