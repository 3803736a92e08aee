# timeout-outlasted-by-a-guest

**Found by.** The tester of the core, a model.

**How it showed.** A command outlasts its `--timeout` for as long as another command, begun after it, waits. While the
store refuses an upload, a script runs `sync --timeout 10s`. Meanwhile the user starts `pair`, which runs inside that
process and waits up to 15 minutes for the other device. The `sync` process stays until then, and so does the script.

**Cause.** cli/relay/mod.rs awaits see_guests_out with no limit.

**Fix.** A command with `--timeout` forks first (platform/front.rs). The parent passes signals on and waits. If the child has to stay
for a guest, it hands over its exit status and closes what it inherited. Until then it dies with the parent.

| other way | catch |
|---|---|
| End the guest. | That is `timeout-of-one-command-ends-another`. |
| Make the guest wait for the home. | `sync --timeout 2h` would block `travel` for two hours. |
| Let the host step aside. | It helps only where its own command can start over, and would interrupt a cut-off. |

**Cost.** A second process. `SIGSTOP` to the first alone does not pause the work; Ctrl-Z does. Without `/proc` there is no fork, and the wait remains.

**Tests.** In `tests/cases`: `timeout-outlasted-by-a-guest` and `guest-goes-on-after-a-timeout`.
