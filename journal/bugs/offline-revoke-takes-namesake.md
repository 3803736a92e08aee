# A remembered name revoked a second device

- **Found by:** the tester of revocation and membership, a model.
- **How it showed:** A `revoke laptop` that was asked for offline also took a colleague's laptop in another
  space, or the replacement.
- **Cause:** The name was settled in each space by itself, and twice in each.
- **Fix:** It is settled once, over all its spaces, and replaced in the device file by what it means. Devices
  that were known when it was typed come first, and a later namesake is reported and left in.
- **Cost:** A remembered name waits up to 6 s for its other spaces to open.
- **Tests:** `tests/cases/revoke/offline-revoke-takes-namesake.py`,
  `tests/cases/revoke/remembered-revoke-hits-replacement.py`; `crates/cli/tests/cli/naming.rs`.
