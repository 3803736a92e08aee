# own-login-is-not-waited-for

**Found by.** An admission in the project's own records, shown on the real programs by a developer, a model.

**How it showed.** A device takes a login of its own that can list, where the space's cannot. Its user answers yes to
the question. No admin learns of that login, so revoking the device does not wait for its cancellation.

**Cause.** No record tells an admin of a device's own login.

**Fix.** It is open. No fix has been tried.

**Tests.** In `tests/cases`: `own-login-is-not-waited-for`, which is expected to fail.
