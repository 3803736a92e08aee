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

**When to repeat.** A dead store must not cost six tries of everything. So each store counts its failures in a row, for each verb, since one that is full may still serve gets. A batch counts once. At first each failure counted,
but failures come back sooner than answers, so the five of a batch of 256 were "in a row", and the next was not repeated. A failure that took longer than a lease is repeated only if the store has answered a later request meanwhile.
There is no pause, since a pause helps only in an outage, and duties wait those out.

**What may not be repeated.** Repeating hides a failure from the caller, and the failed try may land later. For a fixed name that is nothing new, since the duty's next try did the same. It is new wherever a failure used to lead to a fresh name or value.
My first guess was that only shares did. Reading every caller of `put_until` found three more, which now use `Cover::once`:

- A bid for a turn. Copy A's second try lands, B overwrites it and reads its own back, and then A's first try lands. Both would win.
- A mark for the seat, likewise.
- A move's token, whose absence shows that a store went back. A late try would put it there again.

A plain `Reach::put` stays single, since most of its callers are of that kind: counts, parities, canaries. A blob is not repeated on WebDAV or behind rclone, where its mover must see the failure and watch the copy.
Every failed try is still noted, so a put that hung past its lease is swept as before. A pickup's move that loses a bid or a share begins again with a new ticket, up to three times.

I missed one caller at first. An upload checks its latest blobs after a failed put, in case a sole store has come back with a backup. A repeat hid that failure, and a script then had a file saved with five blobs of six gone.
Repeated puts now count there as refusals do. On several stores a repeat still hides a brief failure of all of them, as a 503 always did.

**Progress.** A try of the grants can still end at a store that turns puts away, so they are remembered one by one. That memory is dropped if a home was out since, because it may be back with an older disk.
The full look keeps no progress through an outage for the same reason. A move already kept its progress, blob by blob.

**Figures.** Each is one run of a debug build, on a machine that was busy with other work.

| workload | failures | `done` after, in seconds |
|---|---|---|
| `trace storm --seed 51 --stores 9 --seconds 60 --devices 120` | none | 15, 22, 28, 35, 35 |
| the same, three runs | 1% late puts, 0.5% throttled | 15, 42, 44, 33, 38; 17, 29, 46, 56, 46; 17, 27, 29, 32, 37 |
| `census --devices 12 --absent 1988 --stores 100 --loaded 2000 --revocations 3 --gap 90s --lose-admin 2` | none | 18.9, 24.9, 26.1 |
| the same | 1% of all requests | 18.8, 27.3, 27.4 |

What is left comes in steps of S, and does not grow with the roster. A sole store that has failed is checked for a gap in the log, and a put that lands after its deletion is deleted and read back again.

`trace faults --seed 608231 --devices 120` reached its three `done`s in each of three runs, with no breach. In each, a compaction was still unfinished when the wait of 50 to 120 s ended. It had no error, and sent
a request every few seconds, as upkeep does after a shortage. With no throttling it seems to end. One of two such runs, which kept the late puts, had sightings after up to 35 s. Neither was traced.

**Left.** The trials of a credential's powers get only the client's one retry, and `done` needs them on every store.

**Tests.** `crates/sim/tests/sim/outages/dropped_requests.rs`. Without the fix, a roster of 300 with one request in fifty failing had no `done` in 300 s, against 11.6 s on sound stores.
Two older scripts counted on one failed put ending a save, and now fail every try: `r10` and `r19`.
