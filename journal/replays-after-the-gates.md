# Replays after the gates

These are the first runs of 21 traces at 2fd7aa6e, with seed 410901. **Fifteen held and six failed.** None of the six lost a save or had a false `done`.
All but `revoke-under-load` and `stale-heads` ran the real program. Seven ran at a time, beside other work. The load is the machine's as each run ended, and swung
between 38 and 696. A tester, which is a model, read the logs afterwards. The first runs kept no record.

```sh
cranny-lab trace NAME --seed 410901 | cranny-lab replay - --program cranny
```

| trace | load | result |
|---|---|---|
| `upgrade` | 527 | held |
| `lost-disks` | 360 | held |
| `recovery` | 280 | **a join failed** |
| `change-stores` | 89 | **four devices stuck**: 315 late, 8 diverged, 61 stuck |
| `idle` | 77 | held |
| `aged` | 67 | **1 false `SAFE`**, 481 late |
| `silent-stores` | 57 | held |
| `lender-faults` | 48 | **a revocation never `done`** |
| `busy-stores` | 70 | held |
| `full-stores` | 81 | held |
| `come-and-go` | 38 | held |
| `rationed-store` | 49 | **`cut off` took 54 s** |
| `same-files` | 113 | held |
| `compact-away` | 131 | held |
| `faults` | 131 | held |
| `lost-lender` | 140 | held |
| `retried-puts` | 696 | held |
| `calm` | 668 | held |
| `compact-faults` | 590 | held |
| `revoke-under-load` | 300 | **35,878 late** sightings, 1,617 late files |
| `stale-heads` | 175 | held |

## `aged`: `status` misses a file that is renamed as it looks

**A bug in the product,** [since fixed](bugs/status-misses-a-file-that-is-renamed-as-it-looks.md). Device 7 wrote `new-99434.doc` at 351.185 s, and the trace renames it at 351.31 s. A `status` that began after the write
said at 351.386 s that all was saved. The stores had the file at 351.6 s.

**Read.** The checker counts only a `status` that began after the change, and takes the time of its answer, so it is right. The walk in `crates/folder/src/disk/walk.rs` lists a directory
and then asks about each name. It passes over one that has gone meanwhile, and does not list again, so it sees neither name.

**Confirmed** on the same program, with one device, one store and no `run`. Save 200 files in 20 folders, write one more, and ask `cranny status --json` again and again, with no `sync`:

| the unsaved file is renamed | answers of `in-sync`, with nothing queued |
|---|---|
| never | 0 of 131 |
| once during each `status` | 13 of 316 |
| every 2 ms | 124 of 238 |

That the replay met this very race, beside `run`, is inferred from its times. The 481 late files were not traced. The eight that the log shows took 30 to 35 s.

## `change-stores`: four devices stay shut out

**[Traced and fixed later](bugs/keys-left-on-a-removed-store.md).** From the log: home store 0 is wiped at 50 s and declared destroyed. The removal of store 1 begins at 112 s, and the replay switches it off 45 s after
`store remove` has succeeded. A revocation runs from 218 s to 247 s. Device 8 got and saved nothing from about 250 s on, though it had been online since 155 s. At 477 s, devices 8, 12, 15
and 16 could not open the space even in a new process. Each was refused a connection by the same store. Only stores 0 and 1 were off.

**Read, and not confirmed.** Their pickups probably still needed a share on store 1. `store remove` does not wait for pickups to move, and `move_pickup_if_due` in
`crates/engine/src/entry/pickup.rs` moves none while the device is behind or an older epoch is open. A device that has lost two shares of three cannot open the space again.

**Seen in a second run** of that seed, at a load of about 95, which failed too: 138 late, 4 diverged and 19 stuck. `store remove` succeeded at 214 s, and store 1 went off at 259 s. Ten seconds later, devices 8 and 13
still named their old three homes on disk, and could not save. One of those refused device 13, and nothing listened at another. Most devices had moved to the new homes. Why these had not was not traced.

## `recovery`: a join was asked of a device that was not yet in

**Read from the log and the trace.** Device 20 begins `recover` at 36 s, while two home stores go out in turn. Its revocations, which follow that, began only at 182 s. The trace has it
invite device 21 at 120 s. The command rightly said that the folder was in no space, and the replay does not try again. So the breach is the replay's. Why the recovery took about 145 s was not traced.

## The other three

None was run again or traced.

- `lender-faults`: the third revocation, at 234 s, was cut off in 8 s and not `done` when the replay gave up 146 s later. The other two took about 250 s each, so it may only have been slow.
  A compaction was unfinished too.
- `rationed-store`: `cut off` took 54 s, where 30 s are promised. It is [a known fault](bugs/revocation-on-a-rationed-store-makes-news-late.md).
- `revoke-under-load`: among 220 devices, saves took a median of 89 s, and were seen up to 125 s after that. All came, and both revocations were `done` in under 150 s.
