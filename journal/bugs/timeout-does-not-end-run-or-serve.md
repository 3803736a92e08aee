# timeout-does-not-end-run-or-serve

**Found by.** The tester of the manual's steps, a model.

**How it showed.** The help says that `--timeout` exits 75. `run --timeout 1s` exited 0, and `serve --timeout 1s` never
stopped.

**Cause.** `run` took its time limit for a request to stop, and `serve` did not read the option.

**Fix.** Both exit 75.

**Cost.** A script that relied on the 0 of `run --timeout`, against the help, must accept 75.

**Tests.** `tests/cases/stores/timeout-does-not-end-run-or-serve.py`, which failed before the fix.
