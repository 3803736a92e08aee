# A card missed a shared credential that began to undelete after the theft

**Found by.** A review of the known limits, by a model.

**How it showed.** The card said `cut off`, while the shared credential on the laptop's disk could bring the shares back.

**Cause.** The card was given only the laptop's own login, and tried only that.

**Fix.** A sheet describes such a store once more with the shared credential, if that is narrow, and the card tries both. One that can list, or was replaced and
not cancelled, is given to no card. Only the device and `revoke` try those.

**Cost.** A card's holder learns that narrow credential too, as a link's does.

**Tests.** The case of this name, which failed before the fix.
