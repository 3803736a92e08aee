# A shorter move, and moves that overlap

## The problem

With 2,000 devices the move ended 17 s after the closing, and each revocation's job waited for the end of the one before.

Unless it says otherwise, a figure is one run on virtual time, in development builds with one change switched off:

```sh
cranny-lab census --seed 7 --devices 46 --writers 38 --rate 50 --bytes 9000 --stores 100 --latency 40ms --p99 300ms \
  --warm-up 40s --calm 5s --revocations 2 --gap 27s
```

Its stores give half of all answers stale for S = 3 s, as the storm's do. So each step that reads a new object has a tail.

| seconds after the closing | floor | before | after |
|---|---:|---:|---:|
| the median helper has begun | 0.15 | 0.3, 0.7 | 0.4, 0.5 |
| it has fetched, put, read and deleted | 0.45 | 2.4, 3.2 | 1.4, 1.4 |
| the admin has heard the last, and deleted the markers | 0.8 | 6.0, 6.2 | 3.9, 4.8 |

The floor is thirteen mean round trips. What is left above it is the slowest of 32 at three steps: hearing of the closing, the work, and being heard.

## Within one move

| change | why |
|---|---|
| *Keep what shows.* The gate's read asks again at once for the pieces that were stale, up to four times for each that has shown. | It had dropped them all and waited, for up to S. Four shards of six show together only a third of the time. |
| *A wider start.* The crew's 128 requests are for each three stores, and the homes' records have their own. | Each helper began with four, or one large blob, though 100 stores shared the load. |
| *Heirs relieve.* Once half of the owners that a helper is heir to have reported, it gives the rest half as long again, and then does one piece of each. | The admin alone redid at most 64 MiB, which is less than one helper's share of the storm. |
| *No admin in a full crew.* | Its own deletions held its look up by S, through the escrow. After a rotation of its own it also deletes nothing for 10 s. |
| *A crowd leaves the weight.* | Two slow renewals made every small request count ten times as much. Among 2,000 devices on busy cores the queues are not the crew's. Not measured apart. |

| switched off | the median helper is through | markers deleted | `done` |
|---|---:|---:|---:|
| nothing | 1.4, 1.4 | 3.9, 4.8 | 19.4, 20.2 |
| keeping what shows | 1.5, 1.9 | 4.7, 5.5 | 19.8, 20.9 |
| the wider start | 2.4, 2.8 | 5.0, 5.2 | 20.1, 20.6 |
| those two, and the heirs | 2.5, 2.9 | 5.2, 7.4 | 20.6, 23.1 |

That census has only small blobs and no late helper. Two tests show the rest: a move of 47 MiB in shards fetches under 160 MiB where it fetched 216, and with three stuck helpers of twelve and S = 10 s, `done` takes under 20 s where it took 55.
The gate proves what it did: it reads the whole blob at its new place, checks the signed hash, and keeps it in escrow.

## One move after another

A mover already put each blob under the newest keys, so the bytes of two moves were merged. What queued was the end of the first job: the wait of S, the look and the reports.

| option | verdict |
|---|---|
| A later job takes over the unfinished pieces, and its reports count for both. | Not built. Each new job restarts the patience with a dead helper, so a stream could starve its pieces. A new crew would also repeat whatever is in flight. |
| The later job's pieces overlap the look, and jobs end in order. | Not built. The looks then queue in place of the moves, which gains half a second (estimate). |
| **The next job starts once every piece is deleted, and each admin ends its own.** | Chosen. Only one job at a time has pieces to delete, so none starves. The later look asks for the earlier epochs too, so it rests on nothing that the earlier job says. |

With `--seed 8 --devices 44 --writers 36 --rate 25 --revocations 10 --gap 6s --device-rate 10000`, the worst `done` was 39 s with that and 47 s without, and the mean 32 and 35 s.
A later build gave 46 s. There a closing waited 13 s for its own admin's turn to carry a missed manifest, a turn that can take 50 s among 2,000 devices. That admin now goes first.

One admin that ends two jobs still makes the looks in turn. A revocation's job replaces a routine move at once, since no `done` waits for that.

A second reader then found a false `done` in the simulator. An admin that ended the earlier job last told of a look at the later one's epochs too, and so skipped its own. Commit 151509e3 mends that.

## On real processes

Each row is one run of `cranny-lab trace NAME ... | cranny-lab replay - --dir /dev/shm --census`. The first three are release builds on a quiet machine of 32 cores.
The last two are development builds on a heavily loaded one. None had a false `done`.

| trace | build | `done` | target |
|---|---|---|---|
| `storm --seed 551203 --devices 1000 --seconds 120` | the first three changes and the overlap, before the look was shortened | 22.9, 24.2, 24.9, 29.2, 28.7 s; it had been 34 s at worst | |
| `storm-twenty --seed 551204 --devices 1000 --seconds 150` | the same | 28 to 93 s, most of it in the looks | 40 s |
| `storm --seed 661907 --devices 2000 --seconds 150` | 7174fb99 | 62, 152, 137, 172 s and never | 25 s |
| `storm --seed 51 --devices 120 --stores 9 --seconds 60 --late-put-chance 0.01 --throttle-chance 0.005` | just before that | 20 to 36 s, with revocations 11 s apart | 30 s |
| `storm-midway --seed 52 --devices 120 --stores 12 --seconds 150` | the same | 40 s, of which 22 pass before the heir's commit | 35 s |

With 1,000 devices the markers went 5.3 to 6.2 s after the closing, and nothing was late. **With 2,000 the machine is 99% busy from the first revocation on,** and news is minutes late. The first move took 26 s, where the day's first build took 48.
That run was given only 60 s to settle, and did not. Its checker counted 32 saves as lost, perhaps only because they had yet to arrive. Its findings were not kept, so that is not traced.

It fetched three times the bytes that it put, where the run of 1,000 fetched 1.1 times. That includes readers' archive pages, so the movers' part is not known. Heirs now stand back while their own renewals queue.
With fewer than six stores, records and blobs share one allowance again. With two, the test of three stores of 1,000 requests a second had late news in one build of three. That this was the cause is likely, and not shown.

**What to do next.** Repeat the run of 2,000 with its findings. Helpers judge each other's silence by the news, so when that is late they take over pieces that are in hand. They should read the owner's log first.

## Not built

| idea | why not |
|---|---|
| Downloading during the ballot and the drain. | The fetch is one of a blob's twelve requests before the report, and a sixth of its bytes, so about 0.4 s here (estimate). A helper would have to know its pieces, and a crew that is named early lacks the offers that holds keep back. It would pay on thin links. |
| No read-back by movers, which is most of their gets that find nothing. | The look asks for the same names. But a second device's answer is slack, and it releases the escrow. |
| Ending a job without the helpers' second reports. | A name that was only reserved would be denied twice, in place of four times. |

## Wrong guesses

- That a straggler began 5 s late. The census's "last" was the admin's own redoing, which nothing needed. It took longer than the reports did.
- That the bytes were the cost. In a profile of real processes, hashing and encryption were under 5%, and switching tasks over 12%.
