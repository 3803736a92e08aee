# The escrow filled the mover's disk

**Found by.** An admission in the project's own records, shown on the real programs by a developer, a model.

**How it showed.** A move left 8 MiB of 40 to the user's own programs.

**Cause.** Deposits had to leave only 4 MiB.

**Fix.** They leave as much as they take. A lone one may still use nearly all.

**Cost.** A move on a nearly full disk carries half as much in each S.

**Tests.** `tests/cases/revoke/escrow-fills-the-movers-disk.py`.
