# `revoke` said `done` without a space that it was out of

- **Found by:** the tester of revocation and membership, a model.
- **How it showed:** A thief revoked the revoker from one of two spaces. `revoke` exited 0 and never named
  that space.
- **Cause:** The plan dropped such spaces.
- **Fix:** They stay in the plan as stuck. The other spaces go ahead, and the command exits 1 and names the
  space.
- **Cost:** A device that is revoked from one space needs `--space`, or `forget` there, to see `done`.
- **Tests:** `tests/cases/revoke/revoke-skips-space-silently.py`; `crates/cli/tests/cli/naming.rs`.
