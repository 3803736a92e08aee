# Commands that fetch exited 0 without the files

**Found by.** The testers of folders, of stress and of a newsroom's day, all models.

**How it showed.** On a full disk, or with content lost, `follow`, `attach`, `recover` and `deletions --undo` reported
success. `sync` did with documents behind a symbolic link.

**Cause.** A failed fetch is only an entry in the folder's status, which `sync` alone read. It took every link for
harmless.

**Fix.** They share one verdict (`report/outcome.rs`). `follow`, `restore` and `undo` apply it to the paths that they
concern. A link or a mount in a document's way is a failure.

**Cost.** These commands now exit 75 or 1 where `sync` would.

**Tests.** The cases `follow-exits-0-without-the-files`, `recover-exits-0-with-files-missing`,
`full-disk-commands-claim-success` and `sync-exits-0-with-document-behind-link`.
