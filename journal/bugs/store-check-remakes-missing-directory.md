# store-check-remakes-missing-directory

**Found by.** The tester of the connectors, a model. The WebDAV form was that tester's lead from reading.

**How it showed.** `store check` on a space whose drive was not mounted made the directory under the mount point. `done`
then came without the drive.

**Cause.** Every probe made the store's folder, and so did any WebDAV put that was answered with 404 or 409.

**Fix.** Only the probe of a store that none of the device's spaces uses makes a folder. The advice for nginx no longer
has `create_full_put_path`, with which the server makes it by itself.

**Cost.** A wiped WebDAV server is refilled only once its folder has been made again. A server that makes folders by
itself, and rclone, still pass for wiped: see docs/guide/stores.md.

**Tests.** In `tests/cases`: `store-check-remakes-missing-directory`, `webdav-without-its-drive-false-done`.
