# syncing-device-keeps-exposed-pickup

**Found by.** An admission in the project's own records, shown on the real programs by a developer, a model.

**How it showed.** After a sibling's revocation was `done`, and after the phone had synced, the sibling's old keys still locked the phone out.
They could as well have copied its sealed shares, which open the phone's disk if that is stolen later, whatever its `cut off` says.

**Cause.** Only `cranny run` moved a pickup whose names a revoked device knew. A device that only synced never did.

**Fix.** Such a device moves its pickup in its first `sync` after the old keys' logs are closed. What is left is a disk or backup from before
that move. Nothing can change the disk of a device that sleeps, and no deletion takes back shares that a thief has copied.

**Cost.** That one `sync` takes 2S and a few round trips longer.

**Tests.** In `tests/cases`: `syncing-device-keeps-exposed-pickup`.
