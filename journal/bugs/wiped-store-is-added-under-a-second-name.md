# wiped-store-is-added-under-a-second-name

**Found by.** The tester who tried to break the fixes for revocation, logins and refills, a model.

**How it showed.** `store add` takes a second name for one of the space's stores if that has just been wiped. One disk
then holds two homes. A server gets a new disk, and the admin adds it under another of its host names. `store add` knows
a twin only by the space's marker, which the new disk lacks; it does not put an object under one name and ask for it
under the other, as `create` does. While the other server is out, a write is called saved with one copy. Then that disk
is lost, and the file with it.

**Cause.** cli/store/place.rs require_other goes by markers only; no twin trial as in create.

**Fix.** It is open. No fix has been tried.

**Tests.** In `tests/cases`: `wiped-store-is-added-under-a-second-name`, which is expected to fail.
