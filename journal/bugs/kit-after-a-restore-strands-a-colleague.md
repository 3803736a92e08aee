# kit-after-a-restore-strands-a-colleague

**Found by.** The tester of the operator's tools, a model, by using the kit after a restore of the only store.

**How it showed.** After a backup the admin revoked a device, and a colleague followed. The store went back to the backup, and the kit let in a new admin, which
revoked the lost one. The colleague's saves stayed paused until "an admin syncs", however often it did. The device that had been revoked read the new admin's files:
the colleague listed it as `pending`, and the new admin as active. With a second admin in place of the kit, six minutes of `run` did not end the pause either.
After a mere change of role, revoking the lost admin ended it, and nothing else did.

**Cause.** The colleague reported only to the admins of its own epoch, and the new admin is none of them. And once an admin is revoked and closed, its fork
is void, so a second admin ignored the report. The colleague never gives up a revocation, and so could not follow either of them.

**Fix.** A device also reports to the admins that the kit has let in on the other side, and to no other stranger, since a report holds its key. An admin that
is told of a void fork by revoked admins revokes the devices that it put out, and the colleague can then follow. Nothing else of that fork is taken: a reset
would let a revoked admin's thief appoint admins. For the same reason it revokes no admin: see kit-after-a-restore-keeps-a-revoked-admin.

**Cost.** A revoked admin's thief can have devices that are not admins revoked after `done`, through a device that is still in and follows its fork.

**Tests.** The case of this name.
