# kit-cannot-pass-a-dead-store

**Found by.** The tester of the operator's tools, a model.

**How it showed.** With one of two stores gone for good, `recover --check` says that the kit works, and `recover` can
never finish. The other store holds everything. A device could go on with `store destroyed`, but that needs a space, and
`recover` needs a put on both stores first. So when a fire takes the computer and the store beside it, nothing is
restored, although it would have been had the space used the far store alone.

**Cause.** With two homes a write needs both, and the kit had no way to be told that one is gone. `--check` only read.

**Fix.** When a store holds a recovery up, `recover` asks whether it is gone for good, and the kit's rotation then declares it
destroyed. `--check` makes the same test of the homes as a recovery, and exits 75 with that step.

Going on unasked was weighed. A store that is only out would come back with the old files, after a `done` that had passed it over. For
the same reason `--yes` does not answer: it is given for the folder, before anyone knows which store will fail.

**Cost.** A recovery past a dead store needs a terminal, and waits 10 s before it asks.

**Tests.** In `tests/cases`: `kit-cannot-pass-a-dead-store`, which now also demands the files and a finished revocation.
