# replaced-login-gains-listing-unnoticed

**Found by.** The tester who tried to break the fixes for revocation, logins and refills, a model.

**How it showed.** `done` does not wait for a login that was replaced while it could not list, though it lists now and
the laptop has it. The admin replaces the shared login while the laptop is off, and does not get round to cancelling the
first. Later someone turns on the server's index pages. The revocation finds that the second login lists, and waits
until that one is cancelled. The first is never named or tried, so after `done` the login on the laptop's disk lists the
space.

**Cause.** Only credentials that were strong when replaced were recorded. Those of removed stores were tried for listing, and not for undeleting.

**Fix.** Each epoch also carries the narrow ones that were replaced, as [dormant](../credentials.md#dormant-credentials). A revocation tries those and the removed
stores' for both powers, and waits while one has either. An admin has the next epoch list a dormant one as strong, so the move goes on meanwhile. One that the store refuses twice is dropped.

**Cost.** The first `done` after a replacement takes up to 2 s longer, and sends the old credential a few times. Devices that join later learn
a replaced credential that is not cancelled. A rotation by an earlier release forgets the dormant ones.

**Tests.** In `tests/cases`: `replaced-login-gains-listing-unnoticed` and `leftover-credential-undeletes-unnoticed`.
