# `travel --offline` and `forget --force` dropped a revocation unasked

- **Found by:** the tester who played a newsroom, a model.
- **How it showed:** Both exited 0 with no word, and the stolen device stayed in.
- **Cause:** A request left the device file when a space took it over, and `--force` skipped the question with
  the checks.
- **Fix:** A note stays in the device file until the revocation is `done`. Every way out of a space names what
  it drops, and `forget --force` asks.
- **Cost:** The device file shows the lost device's name until `done`. A script's `forget --force` needs
  `--yes` or `--json`.
- **Tests:** `tests/cases/travel/offline-travel-drops-a-revocation.py`, `tests/cases/travel/forget-force-asks-nothing.py`;
  `crates/cli/tests/cli/naming.rs`.
