# A card holds a login that lists a store that is out

**Found by.** A tester, a model.

**How it showed.** One store's login could list its neighbour. `card new` left it out while that neighbour was up, and put it on the card while it was out.

**Cause.** `try_on_neighbours` records only that a login opens a neighbour, so one that was never tried passes.

**Open.** No fix was tried. Record a trial that passes too, and leave a login out until it has one.

**Test.** The open case of this name.
