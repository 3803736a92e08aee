# A card vouched for a device that was still entering

**Found by.** The tester of cards, a model.

**How it showed.** During a `join`, or just after `pair`, a card said `CUT OFF` and exited 0. No admin heard of it, and the disk could join anew by its invite.

**Cause.** A first sheet has no flaw and no audience. The exit status ignored the latter, and `pair` sent no second sheet.

**Fix.** The card says `pending` where a space's latest sheet is such a one. That is the reader's rule, so it holds for printed cards too. `pair` tells the card as `join` does.

**Cost.** After a `join` or `create` that failed, the card says `pending` until the device's next `sync`. If release 0.3.0 ran that, it takes a new card.

**Tests.** The cases `card-outlasts-a-refused-join`, `disk-joins-again-after-a-cards-cut-off` and `card-exits-0-and-tells-no-admin-after-pair`.
