# An empty folder in place of a store gave `cut off` and `done`

**Found by.** The testers of moves and of the connectors, each, a model.

**How it showed.** With a store's disk unmounted, a card said `cut off` and `revoke` said `done`. With the disk back, the stolen keys read a document. A `cranny serve` with no home made its missing directory again, to the same effect.

**Cause.** An empty folder confirms every deletion, and a refill then made it look like the store.

**Fix.** See [the design](../places.md). A card counts only the stores that have shown a share or a notice. `serve` makes no directory that it cannot remember.

**Cost.** After a real wipe, `done` needs `cranny store restored`, and so does a `cut off` that has no majority without that store. A card takes one more round trip, and `done` three.

**Tests.** The cases `empty-mount-point-gives-a-false-cut-off`, `serve-with-no-home-remakes-its-missing-directory` and `refilled-empty-place-gives-done`.
