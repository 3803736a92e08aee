# A gateway's wrong clock stops a sound bucket

**Found by.** A tester of the connectors, a model.

**How it showed.** A gateway was an hour ahead. After the first refusal every request failed, and the clock of the device was blamed.

**Cause.** The `Date` of any refusal was adopted, and kept although the store then refused it.

**Fix.** A time at which the request fares worse is not kept, and is tried again only after a refusal that is about time. Such a refusal also has the device's own clock tried again.

**Cost.** One more request in each run behind such a gateway.

**Test.** The case of this name.
