# lenders-sync-fails-with-one-store-out

**Found by.** The tester of stores, backups and upgrades, a model, with random sequences of an operator's commands.

**How it showed.** With one store of three out, every `sync` on a lender ran to its timeout, said `offline` and exited 75, with nothing queued.

**Cause.** `Session::sync` passes on the error of `tend_vault`, whose moves into the vault need every store. The steps after it are
skipped too.

**Fix.** A `sync` goes on when the vault's upkeep meets a store that is out.

**Cost.** Files wait outside the vault until a `sync` with every store up.

**Tests.** The case of this name, which failed before the fix.
