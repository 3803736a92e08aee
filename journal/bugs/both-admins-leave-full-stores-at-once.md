# Both admins left full stores at once

**Found by.** An admission in the project's own records. A model wrote the case.

**How it showed.** Both exited 0, and only the kit opened the space.

**Cause.** A departure flag that the stores refused held nobody back.

**Fix.** An admin whose flag is refused stays, and says why. Nobody counts on other devices, so those still leave.

**Cost.** On full stores an admin's `travel` or `forget` needs `--force`.

**Tests.** The case of this name, which failed before the fix.
