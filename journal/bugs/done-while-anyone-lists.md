# done-while-anyone-lists

**Found by.** The tester of the connectors, a model.

**How it showed.** With a login for each device and an index page that needed none, `store cancelled` led to `done`.

**Cause.** Open listing was asked about again only for a shared credential.

**Fix.** `store cancelled` passes the same test, and is refused while anyone can list the store.

**Cost.** `store cancelled` needs the store.

**Tests.** In `tests/cases`: `done-while-anyone-lists`.
