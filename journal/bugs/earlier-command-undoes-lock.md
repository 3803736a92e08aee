# A command from before `lock` unlocked the device again

- **Found by:** the tester of the clients. Testers are models.
- **How it showed:** a waiting `sync` with `CRANNY_PASSPHRASE` cleared the lock at once.
- **Cause:** it started over under the new process, and handed that its passphrase.
- **Fix:** a command that has begun does not start over across a new lock.
- **Cost:** it exits 75.
- **Tests:** `earlier-command-undoes-lock` in `tests/cases`.
