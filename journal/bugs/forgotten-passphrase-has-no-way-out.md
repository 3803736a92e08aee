# Nothing said what to do about a forgotten passphrase

- **Found by:** the tester of everyday newsroom use. Testers are models.
- **How it showed:** `passphrase` said to join again, and `join` asked for the passphrase.
- **Cause:** the way out, deleting the home directory, was written nowhere.
- **Fix:** a wrong or missing passphrase names that directory and the steps, and so does the manual.
- **Cost:** none.
- **Tests:** `forgotten-passphrase-has-no-way-out` in `tests/cases`.
