# full-webdav-cannot-be-compacted

**Found by.** The tester of the operator's tools, a model.

**How it showed.** On a disk that was really full, `compact` freed 3 MB behind `cranny serve` and in a directory. Behind
nginx's WebDAV and behind rclone it exited 75 with nothing freed, and nothing more could be saved. The hint was to check
the connection.

**Cause.** nginx and rclone answer such a put with 500. `failure` in store/src/backend/web.rs takes only 507 for full,
and `exchange` in backend/rclone/mod.rs has no answer that means it. `compact` in engine/src/upkeep/compact.rs calls
`make_room` only for an error that `is_full`. `put_everywhere` in reach/quorum.rs excuses a leaving store by the same
test.

**Fix.** It is open.

**Tests.** In `tests/cases`: `full-webdav-cannot-be-compacted`, which is expected to fail.
