# A command that had ended blocked or killed others

- **Found by:** the tester of stress and machine faults, a model.
- **How it showed:** While `pair` ran inside a finished `sync`, `revoke` hung in silence. The `--timeout` of
  that `sync` ended the `pair`.
- **Cause:** The host removed its socket before it waited for its guests, and waited only until its own
  deadline.
- **Fix:** It serves everyone until no command needs this very process, and says so. Once another command
  waits, closing gets 2 s. A command that cannot reach the holder says so, and gives up after 20 s.
- **Cost:** The process of a finished command may outlast its `--timeout`, for as long as such a guest runs.
- **Tests:** `tests/cases/revoke/leaving-host-blocks-revoke.py`,
  `tests/cases/commands/timeout-of-one-command-ends-another.py`; `crates/cli/tests/cli/relay.rs`.
