# kit-after-a-restore-keeps-a-revoked-admin

**Found by.** A model, while fixing kit-after-a-restore-strands-a-colleague.

**How it showed.** As that bug, but the device whose revocation the store forgot was an admin. It read what the new admin saved. The colleague
was told that the stores no longer hold his keys, and to join again.

**Cause.** The colleague had moved his pickup after that revocation, and the backup lacks the new one, so he can tell nobody. A report would not do either:
only the lost admin signed the revocation, and once that admin is revoked, its fork looks just like one that its thief made afterwards.

**Fix.** The colleague leaves a [testimony](../what-a-restore-forgets.md#a-forgotten-revocation-of-an-admin), and the new admin pauses its saves and asks.
Taking the fork's word, as for other devices, would let that thief remove admins after `done`, and set two of them revoking each other.

**Tests.** The case of this name.
