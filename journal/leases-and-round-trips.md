# What leases cost: consistent stores, saves and fetches

Unless they say otherwise, figures are from the real engine on virtual time. Real ones are from `tests/benchmarks/waits.py`, with development builds on a
heavily shared machine.

## The lease for reading

`done` waits until no reader can accept what a thief puts, which was 12 s above 500 devices whatever the stores. In format 3 that lease is at most
2S + 4 s, which the other waits hide. At S = 0 on 30 ms links, `done` fell from 13.0 to 5.5 s with a roster of 620, and is 5.6 s with 2,000.
In `cranny-lab census`, with 40 of 2,000 devices running and some saving, six revocations took 7.2 to 7.4 s.

The price is more looks for grants. In `cranny-lab census` with a roster of 2,000, a writer makes 2.1 such gets a second at S = 0, against 1.1 at S = 3 s. A
background reader makes 0.7 at both.

I first meant to use the newest epoch's S. But a stolen admin can raise that on a fork which the revoker has not seen, and its readers would
outlast `done`. So S here is the least that the space has ever had, and the lease never grows along any line of epochs. A space that moves from
consistent stores to stale ones therefore keeps the short lease.

## Knowing that `cranny serve` is consistent

| option | verdict |
|---|---|
| Trust a probe that saw nothing stale. | No. A cache may be cold, or stale once in a thousand. |
| A fixed header. | No. A cache repeats it. |
| The server repeats a random header, for names that the probe has just read often. | Chosen. It declines on a mount that keeps answers, and with faults of staleness. |
| Count a command's wait from this device's last put. | No. `sync` must see what *others* saved just before it. |

Real, with no option given: an idle `sync` fell from 5.1 s to between 0.05 and 0.07 s, `share` from 5.5 to 0.08 s, and `restore` from 5.2 to 0.06 s.
The worst of those fifteen runs was 0.11 s, and an earlier series had up to 0.18 s. A cache that is added later is found only by `store check`, as for any store.

## A save

A lone save went: pickup, grants, blob, bell, manifest. Figures are mean times in round trips of 50 to 150 ms, so each step waits for its slowest request.

| pause since the last save | before | ringing beside the blob |
|---|---|---|
| none | 2.6 | 2.5 |
| 1 s | 3.4 | 3.4 |
| 7 s | 3.8 | 3.3 |
| 31 s | 4.6 | 3.7 |
| 200 s | 5.7 | 4.7 |

On real processes, the slope between links of 20 and 220 ms fell from 4.9 round trips to 4.0. The aim was 3, which holds only while the read lease is valid.

| way to go further | verdict |
|---|---|
| Put the blob beside the look for grants. | No. The thief can name a reserved blob, and may hold its key. |
| Ask for grants beside the pickup. | No. A revoked client would fetch a grant that has not been withdrawn yet. |
| Take both leases when the folder is touched. | It hides at most the 80 ms that a file gets to settle, and each download would cause a look. |
| Look for grants beside the blob, if its acknowledgement would need that look anyway. | Built in cb8b9664: saves a second apart went from 3.4 round trips to 2.3. Taken back, since it makes one of the four seeds of `rates::eight_devices…` late. That test was late on 15 of 120 seeds with it and 18 without, so it can return once rationed stores keep the promise. |

## A fetch

Each stale answer for a blob caused a look for grants. Now only the last try does. A reader of a note each second went from 2.0 such gets a
second to 1.3, and its slowest fetch from 567 to 443 ms.

## Tallies and store counts

With three admins, a tally is nine puts, beside the nine of a lone save's blob, bell and manifest. Neither a tally nor a count costs an idle writer
anything. Counts cost an idle admin 4 of its 880 requests an hour.

| trim | verdict |
|---|---|
| Put two copies of a tally, and read three. | It saves three puts, and gives `done` half as many gets again to wait for. |
| One tally for all admins. | A stolen admin could erase it. |
| Wait longer before a tally. | It matters only for a writer that leaves at once. |

Nothing was trimmed. At one save in two hours and 0.6 gets a second, tallies are under 3% of the price of a device's requests.
