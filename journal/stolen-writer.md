# What a stolen writer may sign

Two holes came from reading what each fact lets its author do. No drawn run had found them, because
the simulator's vandal deletes and replays but signs nothing new. `crates/sim/tests/sim/races/stolen_writer.rs`
forges both.

## Garbage

Any writer could compact, so a thief could sign `Drop` for a live version and `Freed` for its blobs.
The document then vanished with no deletion for `undo` to reverse, the move discarded its content,
and `check --repair` would not put it back. A `Drop` that claimed to have seen too much also stopped
every later compaction.

| option | result |
|---|---|
| Readers check the history period | They share no clock, so they would disagree about one manifest. |
| A drop counts only once the version is superseded | The thief supersedes it in the same manifest, or condemns it in advance. `Freed` is untouched. |
| Only admins drop and free | Closes all three. Admins already did the scheduled compactions. |

The last is the design. A writer's `compact` still publishes its view and releases its reservations.

## Reservations

About 30 bytes reserve 262,144 blobs, and the move must get, delete and read back each name on five
stores: four million requests. One manifest holds 262,144 such facts.

| option | result |
|---|---|
| Limit one manifest | The thief writes more manifests. |
| Stop at a run of missing blobs | Other helpers' deletions make such runs too, so `done` could be false. |
| Never sweep a revoked device's reservations | Its real, interrupted uploads would stay readable to the next thief. |
| Limit each device's unfinished blobs, and ignore a device that is far past the limit | The stock client refuses to go past it, so only forged reservations are ignored. |

The last is the design. A thief can still stay just under twice the limit, or record finished
uploads, and so delay `done`. The delay is then bounded, or grows only with the bytes that they put.
