# A card holds a login that was never tried on a neighbour

**Found by.** A tester of the changes to cards, a model. The other two ways were admissions in the known issues.

**How it showed.** A card got a login that lists the space's other store on that server: if that store was out, by `card new --store`, or from an invite.

**Cause.** A trial that was left open counted as passed, and the last two made none.

**Fix.** A device notes each neighbour on which a credential has passed. A card is told one only if it has passed on all, or the card has it already. `card new --store` tries the chosen
credential on the device's stores of that server.

**Cost.** While a neighbour has never answered, a card does without the other stores of its server, and `card new` may find none. `card new --store` waits for such a store.

**A joiner.** An invite names only the homes, so trying them on each other missed a store for content. A first sheet now has no credential that is new to the card, and the command
that enters the space tells the card once it has caught up. Until then the card cannot destroy the entry's keys. It said `pending` there anyway, since the disk holds the invite.
An entry that never got in borrows the stores of a later one, or counts as left once the device has given it up. Otherwise the card would stay `pending` for good, which `card-works-after-a-join-that-never-ended` guards against.

**Tests.** The case of this name, `card-is-given-a-login-whose-trial-stays-open`, `joiners-card-holds-a-key-that-lists-a-store-for-content` and `card-is-given-an-untried-key-by-a-join-or-its-owner`. All failed before the fix.
