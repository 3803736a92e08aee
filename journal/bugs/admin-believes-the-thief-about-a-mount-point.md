# An admin believes the thief about a mount point

**Found by.** A tester, a model, from a gap that [the earlier fix](wiped-store-that-was-declared-destroyed-holds-an-admins-done.md) had stated. That fix brought it in.

**How it showed.** A removed store's disk is not mounted, and a stolen admin declares it destroyed. The owner revokes that from her phone, or an admin that has joined since does.
`done` comes while the disk holds the stolen device's keys.

**Cause.** An admin doubted that word only if it had heard it arrive, and its own user had asked for the revocation.

**Fix.** It also doubts the word of a revoked device for which it has no moment of loss, and one whose author it does not know.

**Cost.** If a wiped store still answers, such an admin holds an admin's `done` until its user repeats `store destroyed`, as it says. Switching that server off ends it too.

**Tests.** `admin-that-finishes-a-revocation-believes-the-thief-about-a-mount-point` and `later-admin-believes-the-thief-about-a-mount-point`. Both got `done` before the fix.
