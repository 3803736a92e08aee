# rclone took the caller's directory and options

**Found by.** The tester of clients and connectors, a model, by reading the connector.

**How it showed.** `rclone:disk:store` on a local remote was another, empty store in each working directory. Beside two others it was refilled
there, and inside the folder its objects synced to everyone. Alone, it made the device say that its keys were gone. With `RCLONE_DRY_RUN=true`,
`sync` exited 0 and had stored nothing. It did warn of lost changes, and a later `sync` without the variable put them back.

**Cause.** `rclone()` starts the program with the caller's working directory and whole environment.

**Fix.** rclone no longer gets `RCLONE_DRY_RUN`, `RCLONE_INTERACTIVE` or `RCLONE_PROGRESS`. Passing `--dry-run=false` was tried first, and
rclone 1.73 let the variable win. The others stay, since they define remotes and connections. Eighteen for copying and filtering changed nothing.

`places.rs` finds the relative folders that a remote is or wraps. A new store with one is refused. For a store in use, one that is missing
from the working directory is an outage. A fixed directory for rclone would have moved every such store that works today.

**Cost.** One more call of rclone for a new store, and one at each start for each remote that wraps another. A space that has such a store
still takes any folder of that name in the working directory for it, until `store add` and `store remove` replace it.

**Tests.** The cases `rclone-store-moves-with-the-working-directory`, `rclone-takes-a-relative-local-folder` and
`rclone-dry-run-is-called-saved`, which failed before the fix.
