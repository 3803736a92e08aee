# In format 2 a refill hides a mount point from a second admin

**Found by.** A tester of the earlier fixes, a model.

**How it showed.** One admin refills an empty mount point in a space of format 2. Another says `done`, and live keys read a document once the disk is back.

**Cause.** A suspicion is a remark, which that format lacked, and `done` does not go by the caveat.

**Fix.** In that format every look heeds the caveat.

**Cost.** One more get for each look there. A thief can put a caveat, and so hold `done` back until `store restored`, each time anew. `cranny upgrade` ends that.

**Tests.** The case of this name, which failed before the fix.
