# rclone-failed-download-deletes-content

**Found by.** The tester of the connectors, a model.

**How it showed.** A drive answered each first download with 429. Up to 8 of 8 files were lost under `done`.

**Cause.** rclone answers 404 when it finds an object and cannot open it, and a move believed one 404.

**Fix.** Such a 404 has the `Last-Modified` of the object that was found, so the connector makes it a failure. A move
also needs three looks.

**Cost.** None. A HEAD after each 404 would tell the same, and double the requests of an idle device.

**Tests.** In `tests/cases`: `rclone-failed-download-deletes-content`. In the simulator: `lies::`.
