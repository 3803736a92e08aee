# A spare login was tried only once

**Found by.** An admission in the project's own records. A model wrote the case.

**How it showed.** A login of another space on the same server came to list, and days later `done` did not wait for it.

**Cause.** Only logins in use were tried again.

**Fix.** Spare ones are too, after an hour. One that gains a power after its device last ran stays unknown: only that device has the secret, and only
a request with it shows what it can do.

**Cost.** One trial an hour for each spare login.

**Tests.** The case of this name, which failed before the fix. [An open case](../../tests/cases/credentials/login-that-gains-listing-after-a-theft-is-not-waited-for.py) shows what stays unknown.
