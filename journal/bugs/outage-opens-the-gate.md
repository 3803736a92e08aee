# outage-opens-the-gate

**Found by.** The tester who tried to break the fixes for revocation, logins and refills, a model.

**How it showed.** A stolen laptop is let into a new space after `done`, if the stores of the space that revoked it are
out just then. The laptop is in `news`, and has asked to enter `legal`, which lies on other stores. It is stolen, and
another admin revokes it. The desk's next `sync` cannot read `news`, takes that for no objection, and lets the laptop
into `legal`, where it stays once `news` is back. A pairing offer would have waited.

**Cause.** engine/entry/gate.rs `is_sure` ignores unread spaces for plain invites.

**Fix.** It is open. No fix has been tried.

**Tests.** In `tests/cases`: `outage-opens-the-gate`, which is expected to fail.
