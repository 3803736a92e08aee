# wiped-store-is-added-under-a-second-name

**Found by.** The tester who tried to break the fixes for revocation, logins and refills, a model.

**How it showed.** `store add` takes a second name for one of the space's stores if that has just been wiped. One disk
then holds two homes. A server gets a new disk, and the admin adds it under another of its host names. `store add` knows
a twin only by the space's marker, which the new disk lacks; it does not put an object under one name and ask for it
under the other, as `create` does. While the other server is out, a write is called saved with one copy. Then that disk
is lost, and the file with it.

**Cause.** `store add` went by the space's markers alone, and a new disk has none.

**Fix.** `Space::is_twin` also puts a trial object on the new store, waits S, and asks each of the space's stores for it.
One that does not answer in three tries is passed over, or no dead store could be replaced. So a wiped store whose old
name is out just then is still taken for a new one.

**Cost.** `store add` takes S longer, and up to 3L more while a store is out.

**Tests.** In `tests/cases`: `wiped-store-is-added-under-a-second-name`.
