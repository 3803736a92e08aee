# unsynced-joiners-login-is-not-waited-for

**Found by.** An admission in the project's own records, shown on the real programs by a developer, a model.

**How it showed.** A laptop with a login that can list asked to join, was let in while it was off, and was revoked. `done` did not wait for the login.

**Cause.** Only the device's own log told of its logins, and it had none yet.

**Fix.** A joiner tries its logins, and puts what they can do beside its request. Its sponsor notes that in its own log before it answers.
`store login` does the same for a join that is waiting. Waiting for every device that has no manifest would have been simpler, but a thief can write one.

**Cost.** One new kind of stored object, and two gets for each joiner. A joiner with logins waits S longer. A login whose store is out
at that moment counts as able to list.

**What is left.** A sponsor of an earlier release reads no such object. Nor does one that stalls for over 2 s between its look and its answer,
just as the joiner takes a login.

**Tests.** `tests/cases/joining/unsynced-joiners-login-is-not-waited-for.py`.
