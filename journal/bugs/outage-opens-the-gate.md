# outage-opens-the-gate

**Found by.** The tester who tried to break the fixes for revocation, logins and refills, a model.

**How it showed.** A stolen laptop is let into a new space after `done`, if the stores of the space that revoked it are
out just then. The laptop is in `news`, and has asked to enter `legal`, which lies on other stores. It is stolen, and
another admin revokes it. The desk's next `sync` cannot read `news`, takes that for no objection, and lets the laptop
into `legal`, where it stays once `news` is back. A pairing offer would have waited.

**Cause.** For plain invites the gate took a space that it could not read for no objection. So did one whose news took over 10 s to read.

**Fix.** A joiner waits while any other space of its sponsor is out of reach or unread, and `sync` says so. A slow link gets more time.
A space that has stopped for good on this device holds nobody back. Waiting only for the spaces that the joiner was last
known to be in would miss one that it entered and was revoked from since.

**Cost.** A device with one space out of reach lets nobody into its others, until that is back or forgotten.

**Tests.** In `tests/cases`: `outage-opens-the-gate` and `slow-space-opens-the-gate`.
