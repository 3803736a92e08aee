# `unshare` believed an empty mount point

**Found by.** A tester of the earlier fixes, a model.

**How it showed.** The disk of a link's store was not mounted. `unshare` said `done`, and the link opened once the disk was back.

**Cause.** Only revocations looked at the place in which they deleted.

**Fix.** A link ends only if each of its stores passes [the check of the place](../places.md#every-claim-of-a-deletion), before and after. Otherwise it stays
`pending`, names the store, and holds up no other work.

**Cost.** Four gets on each store. On a wiped store it waits for `store restored`.

**Tests.** The case of this name, which failed before the fix.
