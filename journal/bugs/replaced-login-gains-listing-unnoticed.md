# replaced-login-gains-listing-unnoticed

**Found by.** The tester who tried to break the fixes for revocation, logins and refills, a model.

**How it showed.** `done` does not wait for a login that was replaced while it could not list, though it lists now and
the laptop has it. The admin replaces the shared login while the laptop is off, and does not get round to cancelling the
first. Later someone turns on the server's index pages. The revocation finds that the second login lists, and waits
until that one is cancelled. The first is never named or tried, so after `done` the login on the laptop's disk lists the
space.

**Cause.** Only credentials that were strong when replaced are recorded (engine/credentials.rs).

**Fix.** It is open. No fix has been tried.

**Tests.** In `tests/cases`: `replaced-login-gains-listing-unnoticed`, which is expected to fail.
