# lenders-sync-fails-with-one-store-out

**Found by.** The tester of stores, backups and upgrades, a model, with random sequences of an operator's commands.

**How it showed.** With one store of three out, every `sync` on a lender ran to its timeout, said `offline` and exited 75, with nothing queued.

**Cause.** `Session::sync` passes on the error of `tend_vault`, whose moves into the vault need every store. The steps after it are
skipped too.

**Fix.** None yet.

**Cost.** None yet.

**Tests.** The case `lenders-sync-fails-with-one-store-out`, which is expected to fail.
