# `exposure` stopped counting at the first `done`

**Found by.** The tester of revocation, a model.

**How it showed.** A tablet that was revoked later than the laptop had read a file in between, which was not listed.

**Cause.** Only the laptop's own horizon was used.

**Fix.** Each revoked device gets a horizon, and the report takes the furthest of all that it counts.

**Cost.** None.

**Tests.** The case `exposure-omits-what-accomplice-read`.
