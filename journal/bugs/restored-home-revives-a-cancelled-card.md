# A restored home revived a cancelled card

**Found by.** The tester of cards, a model.

**How it showed.** `status` said that the card works, and the card deleted the device's new keys.

**Cause.** The device stepped over the cancellation in the log, and never asked the space.

**Fix.** On either sign it tells the card nothing more, moves its pickups, and says so at each `sync`.

**Cost.** None.

**Tests.** `tests/cases/cards/restored-home-revives-a-cancelled-card.py`.
