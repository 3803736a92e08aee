# A card holds a login that was never tried on a neighbour

**Found by.** A tester of the changes to cards, a model. The other two ways were admissions in the known issues.

**How it showed.** A card got a login that lists the space's other store on that server: if that store was out, by `card new --store`, or from an invite.

**Cause.** A trial that was left open counted as passed, and the last two made none.

**Fix.** A device notes each neighbour on which a credential has passed. A card is told one only if it has passed on all, or the card has it already. `card new --store` tries the chosen
credential on the device's stores of that server, and a joiner tries each home's on the other homes.

**Cost.** While a neighbour has never answered, a card does without the other stores of its server, and `card new` may find none. `card new --store` waits for such a store.

**Still open.** An invite names only the homes, so a joiner's first sheet is untried on the space's other stores. Withholding them would leave the card unable to
destroy a joiner's keys. `joiners-card-holds-a-key-that-lists-a-store-for-content` is expected to fail.

**Tests.** The case of this name, `card-is-given-a-login-whose-trial-stays-open` and `card-is-given-an-untried-key-by-a-join-or-its-owner`. All failed before the fix.
