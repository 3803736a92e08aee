# Repeating a request by itself

**The problem.** Many steps need all of many requests: a rotation's grants and holds, a move's waymarks and tracks, the last look at every log, read-backs. `put_until` repeated no failed put when it
needed every home, and each step began again from its first request. With 1% of puts failing, a try of 360 grants succeeds 3% of the time. A storm of 120 devices then had no `done` in 160 s, and its
census counted 10,700 grants where 1,800 were due. A pickup's move was worse, since each try needs more puts than the last. Storms had hidden this, because their stores failed nothing.

**Options.**

| option | what came of it |
|---|---|
| Keep progress in each step | Not built for all. About forty steps need all of a batch, and each new one would have to remember. Built for grants only, see below. |
| Repeat in the store's client | It has no way to renew a lease for a put, and must never send bytes twice unasked. The simulator does not run it either. |
| Repeat in `put_until` only | It leaves gets and deletions, which had four loops of their own: in `for_each_name`, `delete_proven`, `read_piece` and surveys. |
| **Repeat in `Reach::persist`, under every get, deletion and batch put** | Chosen. Three of those loops went. A survey's second try stays, for a renewal that is turned away. |

**When to repeat.** A dead store must not cost six tries of everything. So each store counts its failures in a row, for each verb, since one that is full may still serve gets. The count is read when a request is sent, and not
when it fails: one broken connection fails a whole batch at once, and every request of it deserves another try. A failure that took longer than a lease is repeated only if the store has answered a later request meanwhile.
There is no pause, since a pause helps only in an outage, and duties wait those out.

**What may not be repeated.** Repeating hides a failure from the caller, and the failed try may land later. For a fixed name that is nothing new, since the duty's next try did the same. It is new wherever a failure used to lead to a fresh name or value.
My first guess was that only shares did. Reading every caller of `put_until` found three more, which now use `Cover::once`:

- A bid for a turn. Copy A's second try lands, B overwrites it and reads its own back, and then A's first try lands. Both would win.
- A mark for the seat, likewise.
- A move's token, whose absence shows that a store went back. A late try would put it there again.

A plain `Reach::put` stays single, since most of its callers are of that kind: counts, parities, canaries. A blob is not repeated on WebDAV or behind rclone, where its mover must see the failure and watch the copy.
Every failed try is still noted, so a put that hung past its lease is swept as before. A pickup's move that loses a bid or a share begins again with a new ticket, up to three times.

**Progress.** A try of the grants can still end at a store that turns puts away, so they are remembered one by one. That memory is dropped if a home was out since, because it may be back with an older disk.
The full look keeps no progress through an outage for the same reason. A move already kept its progress, blob by blob.

**Tests.** `crates/sim/tests/sim/outages/dropped_requests.rs`. Without the fix, a roster of 300 with one request in fifty failing had no `done` in 300 s, against 11.6 s on sound stores.
Two older scripts counted on one failed put ending a save, and now fail every try: `r10` and `r19`.
