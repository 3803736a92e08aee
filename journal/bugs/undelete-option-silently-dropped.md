# undelete-option-silently-dropped

**Found by.** The tester of the connectors, a model.

**How it showed.** `store add FOLDER URL?undelete=yes` on a store that the space had said `added` and recorded nothing.
`done` came with 25 objects in the trash.

**Cause.** The store was matched by its id, which ignores options.

**Fix.** `undelete=yes` is recorded. A `rate` or `settle` that differs is refused, with the way to get it.

**Cost.** Changing `rate` or `settle` takes a move to another path on that server.

**Tests.** In `tests/cases`: `undelete-option-silently-dropped`.
