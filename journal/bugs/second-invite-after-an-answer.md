# A second invite after an answer left an entry that stopped `travel`

**Found by.** The model that fixed [a second invite](second-invite-leaves-two-entries.md), as what that fix left.

**How it showed.** The first request had been let in unseen. The unused entry was listed as `not in`, and `travel` refused, saying that backups may open the space by it.
Its keys had been destroyed.

**Cause.** Each invite had made a member of its own, so the second entry could not open the first one's ticket, and see that its shares were gone.

**Fix.** The new entry keeps the id of the one whose keys were destroyed for it. Entering by the first answer was rejected: a user may take a second invite because the
first came from a lost device.

**Cost.** The unused entry stays listed as `not in` until it is revoked. After a third invite, or if the second `join` fails before it has asked, `travel` still names it.

**Tests.** The case of this name, which failed before the fix.
