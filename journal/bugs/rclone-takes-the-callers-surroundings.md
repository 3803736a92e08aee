# rclone takes the caller's directory and options

**Found by.** The tester of clients and connectors, a model, by reading the connector.

**How it showed.** `rclone:disk:store` on a local remote was another, empty store in each working directory. Beside two others it was refilled
there, and inside the folder its objects synced to everyone. Alone, it made the device say that its keys were gone. With `RCLONE_DRY_RUN=true`,
`sync` exited 0 and had stored nothing. It did warn of lost changes, and a later `sync` without the variable put them back.

**Cause.** `rclone()` starts the program with the caller's working directory and whole environment.

**Fix.** None yet.

**Tests.** The cases `rclone-store-moves-with-the-working-directory` and `rclone-dry-run-is-called-saved`.
