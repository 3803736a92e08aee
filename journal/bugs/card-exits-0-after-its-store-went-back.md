# A restored store hid a space from a card

**Found by.** The tester of open leads, a model.

**How it showed.** The card's store lost the records of a later space. The card exited 0 without it.

**Cause.** Only `status` looked for the last receipt, and nothing told the card.

**Fix.** `sync` and `run` look too. On a loss the device puts every receipt again, and then its sheets. The card cuts off what it finds, and says `pending`. Each `sync` asks for a new card.
A store that goes back after the device was taken still leaves no sign.

**Cost.** Three gets on each of the card's stores, at each `sync` and each minute of `run`.

**Tests.** `tests/cases/cards/card-exits-0-after-its-store-went-back.py`.
