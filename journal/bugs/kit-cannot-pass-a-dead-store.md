# kit-cannot-pass-a-dead-store

**Found by.** The tester of the operator's tools, a model.

**How it showed.** With one of two stores gone for good, `recover --check` says that the kit works, and `recover` can
never finish. The other store holds everything. A device could go on with `store destroyed`, but that needs a space, and
`recover` needs a put on both stores first. So when a fire takes the computer and the store beside it, nothing is
restored, although it would have been had the space used the far store alone.

**Cause.** entry/recover.rs make_pickup needs write_quorum(2) = 2; --check only reads.

**Fix.** It is open. No fix has been tried.

**Tests.** In `tests/cases`: `kit-cannot-pass-a-dead-store`, which is expected to fail.
