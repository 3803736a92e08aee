# An old `cranny run` carried out the new program's commands

- **Found by:** the tester of the operator's tools. Testers are models.
- **How it showed:** `passphrase` exited 0 and left backups open.
- **Cause:** the two were compared by version number, which both releases shared.
- **Fix:** the version is raised, and the comparison now covers the program file's size and first page, which holds the
  build's id.
- **Cost:** after any upgrade, commands are refused until the service is restarted.
- **Tests:** `new-commands-run-by-old-daemon` in `tests/cases`.
