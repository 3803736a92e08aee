# A second laptop's new card cancelled the card of its namesake

**Found by.** The tester of the changes to cards, a model.

**How it showed.** A second laptop with the same names joined and ran `card new`. After the first one's next `sync`, its card said that it was cancelled, and exited 75.

**Cause.** `card new` withdrew the cards of every entry that might be this device's from a deleted home. A silent namesake looks the same, and took the withdrawal for its own.

**Fix.** Only `card cancel` on a device with no card of its own withdraws those, since it can mean no other.

**Cost.** After `card new` in a new home, admins go on heeding the card of the dead entry.

**Tests.** `tests/cases/cards/namesakes-new-card-cancels-the-first-laptops.py`.
