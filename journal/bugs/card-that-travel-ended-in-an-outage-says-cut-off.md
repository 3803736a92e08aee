# A card ended without its log or its owner knowing

**Found by.** The testers of cards and of open leads, both models.

**How it showed.** `travel` ended a card while its store was out. It later said `CUT OFF` of the old entry alone. `forget` ended one with no word.

**Cause.** The stub was dropped before the cancellation was put, and only `travel` spoke of the end.

**Fix.** The stub goes only once the stores have the cancellation. Until then the card covers later spaces, and `travel` exits 75. `forget` and `passphrase --revoked` say what became of it.

**Cost.** In that outage the device keeps the addresses and credentials of the card's stores, unless its user cancels the card.

**Tests.** The cases `card-that-travel-ended-in-an-outage-says-cut-off` and `forget-ends-the-card-in-silence`.
