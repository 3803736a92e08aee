# full-webdav-cannot-be-compacted

**Found by.** The tester of the operator's tools, a model.

**How it showed.** On a disk that was really full, `compact` freed 3 MB behind `cranny serve` and in a directory. Behind
nginx's WebDAV and behind rclone it exited 75 with nothing freed, and nothing more could be saved. The hint was to check
the connection.

**Cause.** nginx and rclone answer such a put with 500. `failure` in store/src/backend/web.rs takes only 507 for full,
and `exchange` in backend/rclone/mod.rs has no answer that means it. `compact` in engine/src/upkeep/compact.rs calls
`make_room` only for an error that `is_full`. `put_everywhere` in reach/quorum.rs excuses a leaving store by the same
test.

**Fix.** The store's client, which every back end passes, tells fullness by behaviour. A store is full once it has said
500 to three puts in a row, over two seconds, and has served the latest get or delete. So compaction, removal, links and
vaults all treat it as they treat a 507. Taking every 500 for that had broken `create`, since a new SeaweedFS says 500
while it makes volumes. The probe goes on trying through this verdict.

**Cost.** A store whose writes fail for another reason, such as a read-only disk, is treated as full too. `compact` then
deletes garbage there before the drop is saved.

**Tests.** The case `full-webdav-cannot-be-compacted`, which failed before the fix, and
`only_a_store_that_keeps_failing_puts_and_nothing_else_is_full`.
