# Any bytes pass for an epoch's marker

**Found by.** A model, as a tester of the core.

**How it showed.** After `done`, a gateway gave a sleeper empty answers for her grant and for the old epoch's marker. She saved under the old keys, and live keys read the file.
In a second case a device did find its epoch abandoned, and the audit of its last saves put them back there.

**Cause.** The look for a sign of life asked only whether something was served. And `put_entry_again` left the question of abandonment to its callers, of which the audit forgot it.

**Fix.** Only a marker or commit that opens is a sign of life. A thief who spoils them all gains nothing over deleting them. `put_entry_again` puts nothing in an abandoned epoch.

**Tests.** [The gateway](../../tests/cases/revoke/sleeper-saves-under-old-keys-behind-a-flapping-gateway.py) and [the audit](../../tests/cases/revoke/woken-device-puts-its-log-back-under-the-old-keys.py).
The second had begun to pass before this fix, so it does not show the new check to be needed.
