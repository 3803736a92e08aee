# kit-after-a-restore-strands-a-colleague

**Found by.** The tester of the operator's tools, a model, by using the kit after a restore of the only store.

**How it showed.** After a backup the admin revoked a device, and a colleague followed. The store went back to the backup, and the kit let in a new admin, which
revoked the lost one. The colleague's saves stayed paused until "an admin syncs", however often it did. The device that had been revoked read the new admin's files:
the colleague listed it as `pending`, and the new admin as active. With a second admin in place of the kit, six minutes of `run` did not end the pause either.
After a mere change of role, revoking the lost admin ended it, and nothing else did.

**Cause.** Not traced. The colleague reports only to the admins of its own epoch (`tell_of_forgotten_epoch`), and the new admin is none of them. A second admin is one,
so there is another cause too: perhaps the records of the revoked admin are void by then.

**Fix.** Open.

**Tests.** The case of this name.
