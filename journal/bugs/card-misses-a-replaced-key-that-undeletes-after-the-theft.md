# A card misses a replaced credential that begins to undelete

**Found by.** A tester of the earlier fixes, a model.

**How it showed.** A replaced credential that was never cancelled begins to undelete after the theft. The card says `cut off`, and the disk opens a document.

**Cause.** The card tries only the credentials in its sheet. A replaced one is tried only by the device.

**Still open.** The sheet would have to carry the replaced credentials that are narrow. That was not tried.

**Tests.** The case of this name, which is expected to fail.
