# A card misses a new home after a change of stores

**Found by.** A tester of the earlier fixes, a model.

**How it showed.** A space moves to another store, and a laptop then starts anew under the same names. Its old card says `cut off`, and the laptop syncs on.

**Cause.** The new home leaves its word on the present homes, and the card reads it on those of the last pickup that it was told of.

**Fix.** It also leaves the word on each removed store and each home of an earlier epoch, unless that is declared destroyed. One that does not take it is tried
again at each `sync`, until the card's own device has answered.

**Cost.** While such a store is silent, each `sync` of that later device waits 4 s for it. A store that is out for the new home and back for the card has no word until the next `sync`.

**Tests.** The case of this name, which failed before the fix.
