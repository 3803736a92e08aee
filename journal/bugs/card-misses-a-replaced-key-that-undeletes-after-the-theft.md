# A card misses a replaced credential that begins to undelete

**Found by.** A tester of the earlier fixes, a model.

**How it showed.** A replaced credential that was never cancelled begins to undelete after the theft. The card says `cut off`, and the disk opens a document.

**Cause.** The card tries only the credentials in its sheet. A replaced one is tried only by the device.

**Fix.** A sheet describes a store again with each of its replaced credentials that still works, and can neither list nor undelete. The card tries them all.

**Cost.** A card's holder learns those credentials until they are cancelled. A device with a card tries each of them hourly, and at each `sync` without `run`.

**Tests.** The case of this name, which failed before the fix. A credential that can list is [another bug](card-misses-a-listing-key-that-undeletes-after-the-theft.md).
