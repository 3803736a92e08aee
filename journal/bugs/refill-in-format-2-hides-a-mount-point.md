# In format 2 a refill hides a mount point from a second admin

**Found by.** A tester of the earlier fixes, a model.

**How it showed.** One admin refills an empty mount point in a space of format 2. Another says `done`, and live keys read a document once the disk is back.

**Cause.** A suspicion is a remark, which that format lacks, and `done` does not go by the caveat.

**Still open.** `done` could heed the caveat there, but [a thief can put one](../places.md#every-claim-of-a-deletion). That was not tried. In format 3 the suspicion is told.

**Tests.** The case of this name, which is expected to fail.
