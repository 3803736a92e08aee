# A space came back after `travel`

**Found by.** The tester of a newsroom's daily use, a model.

**How it showed.** The user joined an offered space by invite, and travelled. Plain syncs then took up the unused
offer.

**Cause.** Neither side ended an offer of a space that had come another way.

**Fix.** The receiver notes such an offer as taken, at each look and at `travel`. The giver withdraws it, and its gate
refuses it once the device has had a newer entry. A receiver that is refused removes the empty folder.

**Cost.** `travel` opens the device's other spaces.

**Tests.** The case `travelled-space-comes-back`.
