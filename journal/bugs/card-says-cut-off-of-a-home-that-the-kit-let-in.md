# A card says `cut off` of a home that the kit let in

**Found by.** A tester of the changes to cards, a model.

**How it showed.** An admin deletes her home and runs `recover`. Until her next `sync`, her old card says `cut off`, and the laptop syncs on.

**Cause.** `recover` told the cards before it had read the space, when it knew of no earlier entry.

**Fix.** It tells them again after its first pass.

**Cost.** A recovery that is stopped before then leaves that to the next `sync`, `status` or `run`.

**Test.** The case of this name, which failed before the fix.
