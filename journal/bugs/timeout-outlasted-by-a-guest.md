# timeout-outlasted-by-a-guest

**Found by.** The tester of the core, a model.

**How it showed.** A command outlasts its `--timeout` for as long as another command, begun after it, waits. While the
store refuses an upload, a script runs `sync --timeout 10s`. Meanwhile the user starts `pair`, which runs inside that
process and waits up to 15 minutes for the other device. The `sync` process stays until then, and so does the script.

**Cause.** cli/relay/mod.rs awaits see_guests_out with no limit; admitted as a cost only in the journal.

**Fix.** It is open. Four ways were weighed, and none was built:

- Ending the guest at the host's timeout brings back `timeout-of-one-command-ends-another`.
- Making the guest wait for the home lets `sync --timeout 2h` block `travel` for two hours.
- Hosting in a child process changes what a signal to any command with `--timeout` does.
- A host that steps aside must let go of the home without exiting, and helps only where its own command can start over.

**Tests.** In `tests/cases`: `timeout-outlasted-by-a-guest`, which is expected to fail.
