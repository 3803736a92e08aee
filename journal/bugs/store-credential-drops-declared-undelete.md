# store-credential-drops-declared-undelete

**Found by.** The tester of the operator's tools, a model.

**How it showed.** `store credential URL?undelete=yes` exited 0, and a later `done` did not wait for that credential.

**Cause.** Only the credential of the typed URL was kept.

**Fix.** The command declares the option, also with `--per-device`, and refuses a changed `rate` or `settle`.

**Cost.** None.

**Tests.** The case of this name, which failed before the fix.
