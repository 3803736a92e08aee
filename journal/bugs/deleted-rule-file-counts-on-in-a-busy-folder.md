# A deleted rule file counted on in a busy folder

**Found by.** A model that reviewed an earlier fix.

**How it showed.** A user deleted a project's rules in order to share its drafts. `sync` failed, and they never went while a program kept making files there.

**Cause.** The rules lingered until no name had come or gone for 11 s, and nothing waited for that.

**Fix.** Only the loss of a name that was there at the deletion prolongs the wait, so it ends. A timer starts the next survey, and `sync`, `follow` and `get` wait for it.

**Cost.** 20 bytes of memory for each name in that folder, meanwhile.

**Tests.** The case of this name.
