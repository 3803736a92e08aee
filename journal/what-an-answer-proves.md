# What an answer proves

Moves, recalls and sweeps copy a blob and then delete it. Each took one read that came to nothing for proof that there was
nothing to copy.

| option | why not |
|---|---|
| Make every connector's "not found" reliable | Done where it is possible, as for rclone. A body that ends with its connection, or a gateway's empty 404, looks like the store's own answer. |
| Never delete what was not read | It loses nothing. But a spoiled blob, or too few shards, would stay under a revoked key, and `done` could never be said. |
| Three looks, S apart, for every name | Each running device has a reservation that was never used, so every `done` would take 2S longer. |

What was chosen is the third, with two exceptions that keep `done` as quick as it was:

- A blob with an intact copy in a later epoch needs no further look. That is the usual case in a resumed move.
- A name that was only reserved is not deleted at first. It is asked for twice more after S, beside the read-back of the
  other deletions. If no store serves anything it is deleted, and those answers stand for the read-back.

The looks are made for a whole piece at once, outside the limit on objects in flight. Otherwise a thief who had deleted a
million blobs would hold `done` back by 2S for each 128.

A sweep used to ask only whether the later name held anything. A stray page passes that test, so it now reads the copy.

## Checks

A check has the same problem the other way round: one bad answer is no proof of damage. It therefore looks again at what is
not whole, after S and a reading of the logs. Every deletion is announced before it is made, so this one rule ends the false
alarms beside moves and compactions, and retries a repair's failed puts.

An issuer cannot open the grants that it wraps for others. Wrapping them deterministically would let it compare, but that is
home-made cryptography. It keeps their hashes instead. Grants that an earlier release put have none, so the first repair
replaces them.
