# second-admins-refill-hides-a-wiped-store

**Found by.** The tester who tried to break the fixes for revocation, logins and refills, a model.

**How it showed.** A second admin's refill hides a wiped store from the founder, who alone can put back the kit's
grants. The kit dies. A store gets a new disk. Ben's `sync` refills what he can, and puts the marker. So Ana's finds the
store whole, and she never puts back the grants that she issued. Ben is told to keep a signpost with the kit, and does,
but that names a grant of Ana's too. Once each store has had a new disk, the kit finds nothing, though both admins
synced after each and neither has a warning left.

**Cause.** A look asked only for what any admin's refill puts back. Only its issuer can name a grant to the kit.

**Fix.** Each admin also asks for its own grants to the kit: see [revocation-hides-a-wiped-store](revocation-hides-a-wiped-store.md).

**Cost.** As there. Each admin that has issued grants now goes through a wiped store once.

**Tests.** In `tests/cases`: `second-admins-refill-hides-a-wiped-store`.
