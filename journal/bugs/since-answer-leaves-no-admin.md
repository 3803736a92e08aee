# The answer to "When did it go missing?" could take the last admin

- **Found by:** the tester of revocation and membership, a model.
- **How it showed:** The same moment as `--since` was refused.
- **Cause:** The answer went to the engine without the check.
- **Fix:** Both pass the same check.
- **Cost:** None.
- **Tests:** `tests/cases/revoke/since-answer-leaves-no-admin.py`.
