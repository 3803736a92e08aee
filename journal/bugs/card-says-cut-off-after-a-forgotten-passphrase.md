# A new home said nothing of the card that it had lost

**Found by.** The tester of cards, a model.

**How it showed.** After the home was deleted and the device had joined again, its card cut off only the dead entry.

**Cause.** Only the present entry's cards were looked at.

**Fix.** `join`, `sync` and `status` ask for a new card while an earlier entry has one that nothing has ended. The old card cannot be told: the new home has none of its secrets.

**Cost.** None.

**Tests.** `tests/cases/cards/card-says-cut-off-after-a-forgotten-passphrase.py`.
