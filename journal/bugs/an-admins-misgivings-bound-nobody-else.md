# An admin's misgivings bound nobody else

**Found by.** The tester of known issues, a model.

**How it showed.** After a restore an admin paused its saves, while a writer saved where a revoked admin read. After a second recovery, another admin said `done` without the first one's keys.

**Cause.** Both doubts were only on one admin's disk.

**Fix.** `admin/qualms.rs` publishes them. Every device pauses until an admin answers, and `done` waits until the recovered device has asked every home.

**Cost.** A manifest for each change of mind. Nothing pauses before a witness has reached an admin.

**Tests.** `writer-saves-for-a-revoked-admin-after-a-restore`, `done-misses-the-first-recoverys-keys`.
