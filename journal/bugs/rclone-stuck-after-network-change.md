# rclone kept its dead connections after a change of network

**Found by.** The tester of real stores, a model.

**How it showed.** Nothing was saved or heard for two to five minutes, while a new rclone reached the store at once.

**Cause.** rclone was started again only if it had exited.

**Fix.** One that has answered nothing for 10 s, or lets a request time out, gets no more requests. It ends with its
last one, and a new process takes over. The file now arrives after 22 s.

**Cost.** A remote that is merely slow also gets a new process and new connections, and the old one runs beside it until
its requests end.

**Tests.** The case `rclone-stuck-after-network-change`.

**A pause looks the same.** An rclone that sat out a `Retry-After` was replaced too, and its successors made 41 requests in the first minute. For a get it tells of the pause only
at its debugging level, so that is read now, and such a process is kept for up to 10 minutes. The case is `rclone-forgets-retry-after`.
