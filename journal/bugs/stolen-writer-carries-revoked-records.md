# A thief passes records off as erased or queued ones

**Found by.** The simulator, against a thief. It is a stated limit, and it has not shrunk.

**How it shows.** A stolen device that is still in publishes records signed with a revoked writer's keys. A demoted writer that has been off passes new edits off as queued. A thief
claims an upload of the first release, or finishes its own short.

**What no protocol avoids.** A saved write that a thief erased, and that one reader holds, must reach all. Its forwarding is byte for byte what a thief with both keys
signs later: stores give no order and no date. The same goes for edits that were queued before a demotion. Refusing either drops a write silently.

**The attempt that failed.** Believing only writers' forwarding of a demoted device was such a refusal. It left
[devices with different files](readers-forwarded-manifests-are-refused.md) for good, and now holds only until that device is revoked.

**What bounds it.** The carrier must be in, so its own revocation ends this. Such edits destroy no history. A first-release id names no owner and cannot
be changed, and an upload that its owner finishes short spoils only what live keys could delete.

**Tests.** `forgeries/demotions.rs` and `forgeries/uploads.rs`. The checkers count it under `SignedInRole`.
