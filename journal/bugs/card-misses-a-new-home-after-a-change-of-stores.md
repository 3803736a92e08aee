# A card misses a new home after a change of stores

**Found by.** A tester of the earlier fixes, a model.

**How it showed.** A space moves to another store, and a laptop then starts anew under the same names. Its old card says `cut off`, and the laptop syncs on.

**Cause.** The new home leaves its word on the present homes, and the card reads it on those of the last pickup that it was told of.

**Still open.** The word would have to go to former homes too, which may be off. That was not tried.

**Tests.** The case of this name, which is expected to fail.
