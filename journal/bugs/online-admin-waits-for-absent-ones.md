# An online admin waited 19 s for each absent one

**Found by.** The tester of revocations, a model.

**How it showed.** After a member revoked her own laptop, saves stayed queued for 61 to 80 s with an admin running.

**Cause.** Each admin left the change of keys to every admin before it, for as long as a whole rotation takes.

**Fix.** While saves wait, the first admin gets only the time for its vote to show, since a ballot that shows is let
finish anyway. The later turns come ever closer together, and all within twice that time. The case now takes 15 s.

**Cost.** Admins that are online together open rival ballots more often.

**Tests.** The case `online-admin-waits-for-absent-ones`.
