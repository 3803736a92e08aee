# A thief's card spared an accomplice

**Found by.** The tester of known issues, a model.

**How it showed.** A thief let a device in, made a card and used it with `--since now`. The admin showed `done`, and the accomplice read on.

**Cause.** A card's moment counted as a person's answer to who stays.

**Fix.** It only takes devices along. Any other that the lost device let in within two weeks is undecided. Counting from the card's making would not do: the thief chooses that order too.

**Cost.** `done` needs an admin's `revoke --since` after a card, if its device let anyone in lately.

**Tests.** `tests/cases/cards/thiefs-own-card-leaves-an-accomplice-under-done.py`.
