# Repeating a remembered `revoke` forgot its earlier `--since`

- **Found by:** the tester of revocation and membership, a model.
- **How it showed:** `--since 2h`, typed again hours later, spared the thief's device and said `done`.
- **Cause:** The new request replaced the old one.
- **Fix:** Both stand, and a space is handed the earliest `since` of all that name its target.
- **Cost:** None.
- **Tests:** `tests/cases/revoke/revoke-again-forgets-since.py`.
