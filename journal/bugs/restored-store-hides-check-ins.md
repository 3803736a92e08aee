# A restored store hid check-ins

**Found by.** The tester of cards, a model.

**How it showed.** Each check-in succeeded, and the holder used the card.

**Cause.** The count went on from the store's, and the holder took only a higher one.

**Fix.** The count is at least the clock. The holder also takes a check-in with a later time, as release 0.3.0 makes them.

**Cost.** None.

**Tests.** `tests/cases/cards/restored-store-hides-check-ins.py`.
