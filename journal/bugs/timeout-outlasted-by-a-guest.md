# timeout-outlasted-by-a-guest

**Found by.** The tester of the core, a model.

**How it showed.** A command outlasts its `--timeout` for as long as another command, begun after it, waits. While the
store refuses an upload, a script runs `sync --timeout 10s`. Meanwhile the user starts `pair`, which runs inside that
process and waits up to 15 minutes for the other device. The `sync` process stays until then, and so does the script.

**Cause.** cli/relay/mod.rs awaits see_guests_out with no limit; admitted as a cost only in the journal.

**Fix.** It is open. No fix has been tried.

**Tests.** In `tests/cases`: `timeout-outlasted-by-a-guest`, which is expected to fail.
