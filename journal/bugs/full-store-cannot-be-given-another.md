# full-store-cannot-be-given-another

**Found by.** The tester of the operator's tools, a model.

**How it showed.** A space's one store was full of live files. `sync` advised adding another. `store add` exited 75 and
said that `sync` would finish it, which it never did. One full store of two, and two of three, did the same.

**Cause.** A change of stores is a record, which must be saved on most of the present homes, and no room is kept for
one. The hint for a full store in cli/src/failure.rs is the same whether or not such a quorum has room.

**Fix.** It is open.

**Tests.** In `tests/cases`: `full-store-cannot-be-given-another`, which is expected to fail.
