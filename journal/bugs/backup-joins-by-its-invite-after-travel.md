# A backup joined by its invite after `travel`

**Found by.** The tester of open leads, a model.

**How it showed.** `travel` exited 0 while a join waited. A backup from that time had the invite, and joined with it.

**Cause.** Leaving destroyed the pickup, and the invite stayed good.

**Fix.** Only its maker can end an invite, since the backup can delete whatever the joiner puts. So while the invite is neither answered nor
expired, `travel` does the rest, names it and exits 1. `forget` names it too.

**Cost.** The inviter must cancel it.

**Tests.** The case of this name.
