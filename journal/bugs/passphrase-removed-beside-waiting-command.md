# passphrase-removed-beside-waiting-command

**Found by.** The tester of the client on a reporter's laptop, a model.

**How it showed.** While a `sync` waited for a store, `passphrase --remove` exited 0 with no passphrase given. The disk
then opened the space with none.

**Cause.** cli/commands/passphrase.rs `run` asks for the present passphrase only if `cx.is_running()`. Any other command
that holds the home is unlocked too, and serves its guests.

**Fix.** `passphrase` always checks the present one against the device file. A command asks its user only once.

**Cost.** One more Argon2 derivation.

**Tests.** In `tests/cases`: `passphrase-removed-beside-waiting-command`.
