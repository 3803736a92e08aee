# A revoked holder watched no check-ins

**Found by.** The tester of cards, a model.

**How it showed.** A holder that was out of its last space never used a card.

**Cause.** Its `run` returned at once, and dropped the watches.

**Fix.** It goes on while it waits for any check-in. A watch also ends only once the card has been used, whatever the error.

**Cost.** Such a `run` does not exit 77.

**Tests.** `tests/cases/cards/holder-that-was-revoked-never-uses-a-card.py`.
