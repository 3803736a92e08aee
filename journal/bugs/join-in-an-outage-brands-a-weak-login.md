# join-in-an-outage-brands-a-weak-login

**Found by.** A tester of recent fixes, a model.

**How it showed.** A laptop with its own WebDAV login, which cannot list, asked to join while that store was out. The store came back
and both devices synced. A later revocation said that the laptop "can still list objects", and waited for `store cancelled`.

**Cause.** engine/entry/logins.rs `tell` counts a trial that fails as "can", and the sponsor notes that for good. Nothing withdraws the
note once a trial gets an answer. It is new with the fix of `unsynced-joiners-login-is-not-waited-for`.

**Fix.** None yet. The note could say "not tried", and leave the trial to the device's next sync.

**Tests.** In `tests/cases`: `join-in-an-outage-brands-a-weak-login`.
