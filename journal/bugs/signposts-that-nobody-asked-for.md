# The kit needed a signpost, and nothing asked for one

**Found by.** The tester of the operator's tools, a model.

**How it showed.** The kit failed after a demoted founder was revoked, and after a recovery had given a home up.

**Cause.** Only revoked devices whose last role was admin counted. A recovered device took the homes after the recovery for those that its user had on paper.

**Fix.** Any revoked device that was ever an admin counts. A recovery notes the signpost that it began from, so `sync` and `status` ask for a new one if the homes are others.

**Cost.** None.

**Tests.** `revoking-a-demoted-admin-asks-for-no-signpost`, `recover-drops-a-home-and-asks-for-no-signpost`.
