# join-in-an-outage-brands-a-weak-login

**Found by.** A tester of recent fixes, a model.

**How it showed.** A laptop with its own WebDAV login, which cannot list, asked to join while that store was out. The store came back
and both devices synced. A later revocation said that the laptop "can still list objects", and waited for `store cancelled`.

**Cause.** engine/entry/logins.rs `tell` counts a trial that fails as "can", and the sponsor notes that for good. Nothing withdraws the
note once a trial gets an answer. It is new with the fix of `unsynced-joiners-login-is-not-waited-for`.

**Fix.** A trial with no answer is noted as not tried, by the sponsor or by the device. `done` waits for such a login until the device
notes what it has found. That also covers a spare login that is answered with 302 or 500, which counted as "can list" for good, and
a login whose store is out at its first check, which counted for nothing.

**Cost.** Two more notes for each login. A server that always redirects a login leaves it open, and `done` then takes
`store cancelled`: a redirect may lead to a listing. A thief who has the live keys of a device with an open trial, and a changed
program, can close that trial before the revocation.

**Tests.** In `tests/cases`: `join-in-an-outage-brands-a-weak-login` and `spare-login-left-open-is-tried-again`.
