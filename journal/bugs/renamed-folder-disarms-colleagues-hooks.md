# Renaming a folder disarmed a colleague's own hooks

**Found by.** The testers of folders and of open leads, both models.

**How it showed.** Her hooks went from 755 to 644 on her own disk.

**Cause.** Her folder vetted the moved file as a new arrival.

**Fix.** A file keeps the right to run that it has here, if its bytes and its path from `hooks` on are unchanged.

**Cost.** None.

**Tests.** The case of this name.
