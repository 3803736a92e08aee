# Nothing could recall a mount's transfer

**Found by.** The tester of the mount, a model.

**How it showed.** A deleted video was sent to its end and saved. In a pause, 68 MiB went up and 60 down.

**Cause.** A save was decided once, before it began.

**Fix.** Each change on its way learns what becomes of its file, and the engine asks before each blob and at the signing. A pause ends saves and the fetching of
pins.

**Cost.** A large file that is replaced during its upload starts again.

**Tests.** [`mount-sends-a-file-that-was-deleted`](../../tests/cases/mount/mount-sends-a-file-that-was-deleted.py),
[`paused-mount-goes-on-transferring`](../../tests/cases/mount/paused-mount-goes-on-transferring.py).
