# `--undo` just after a mass deletion in a mount undid nothing

**Found by.** The tester of clients and connectors, a model.

**How it showed.** It exited 0, and the files stayed missing.

**Cause.** Deletions were judged only once they had rested.

**Fix.** `deletions` has the brakes judge first.

**Cost.** None.

**Tests.** [`mounts-undo-exits-0-and-brings-nothing-back`](../../tests/cases/mount/mounts-undo-exits-0-and-brings-nothing-back.py).
