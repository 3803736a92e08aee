# A second admin's first repair put nothing back

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** `check --repair` on a recovered admin copied nothing to an emptied store, and exited 75.
- **Cause:** it took the closing over with a change of keys, and stopped waiting once that was decided.
- **Fix:** it waits for the commit and the closing too.
- **Cost:** Such a repair waits for a change of keys to end. Not measured.
- **Tests:** the case of this name.
