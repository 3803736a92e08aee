# A mount had no brake on overwriting

**Found by.** The tester of known issues, a model.

**How it showed.** Forty notes that a program turned into noise all reached a colleague.

**Cause.** The mount had its own brake, for deletions only.

**Fix.** It asks the folder's policy what destroys a document, and when that is too many. What has passed is kept in the spool, so a restart does not count from
nothing, and `--undo` also puts back what passed just before the brake closed.

**Cost.** Each changed file is sampled once. Undoing a saved change fetches and sends that file again.

**Tests.** [`noise-in-a-mount-passes-the-brake`](../../tests/cases/mount/noise-in-a-mount-passes-the-brake.py),
[`mounts-held-deletions-go-after-restart`](../../tests/cases/mount/mounts-held-deletions-go-after-restart.py),
[`undo-in-a-mount-takes-back-the-whole-burst`](../../tests/cases/mount/undo-in-a-mount-takes-back-the-whole-burst.py).
