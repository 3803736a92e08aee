# A card stayed `pending` after a brief outage

**Found by.** A tester of the earlier fixes, a model.

**How it showed.** A store came back between the card's look and its deletion. The share went unseen, so the store showed nothing of the device from then on.

**Cause.** The card deleted its only evidence of the place before it had seen that.

**Fix.** On the card's own stores, the first record of its log is evidence too. Nobody refills that, and it outlasts the shares. On other stores the card
deletes a present pickup's share only where it has seen one. It also puts its notice again after the deletion, if a full store has refused it.

**Cost.** A store that is not on the card, and takes deletions while it fails gets, keeps its share until it answers.

**Tests.** The case of this name, which failed before the fix.
