# `card cancel` on a namesake cancelled the first laptop's card

**Found by.** A tester of the earlier fixes, a model.

**How it showed.** The first laptop took the remark for its own, and told its card that it was cancelled.

**Cause.** Any entry of the same owner and name spoke for the card.

**Fix.** A device that holds a card ignores that word from an entry with another tag, and says so in a remark, after which admins ignore it too.

**Cost.** A card that a new home has cancelled works again for the old entry, if the old home is restored and runs.

**Tests.** The case of this name, which failed before the fix.
