# own-login-is-not-waited-for

**Found by.** An admission in the project's own records, shown on the real programs by a developer, a model.

**How it showed.** A device takes a login of its own that can list, where the space's cannot. Its user answers yes to
the question. No admin learns of that login, so revoking the device does not wait for its cancellation.

**Cause.** No record told an admin of a device's own login. Only `store login` tried it, so a later space on the same store never did.

**Fix.** Each space tries each login once, and the device [notes](../credentials.md#notes-in-the-logs) in its log that it has one and what
it can do. A revocation waits for `store cancelled` if the login could list or undelete, or the store can by now. An admin's confirmation
is such a note too. `store login` keeps a strong login only once the note is saved.

**Cost.** One manifest for each login. A narrow login on a store whose shared credential is wide needs a confirmation too. Earlier
releases do not wait, and their `exposure` lists the notes as folders. A device that is stolen between its admission and
its first manifest has told nobody.

**Tests.** In `tests/cases`: `own-login-is-not-waited-for` and `login-from-another-space-is-not-waited-for`.
