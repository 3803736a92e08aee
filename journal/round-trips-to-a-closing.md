# Round trips on the way to a closing

## The problem

Slow links had [missed twice](shorter-waits.md#what-is-left). This time I printed each of an admin's and a writer's requests with its time and class, and read the gaps.

Figures are on virtual time. "150" and "350" are these, with `--devices 40 --writers 15 --bytes 9000 --stores 12 --calm 10s --revocations 4 --gap 27s`:

```sh
cranny-lab census --absent 160 --rate 5 --latency 150ms --p99 1500ms --warm-up 20s
cranny-lab census --absent 60 --rate 2.5 --latency 350ms --p99 4000ms --stale 7s --warm-up 40s
```

On such links the slowest of N requests takes the median times √N. So a phase costs what its hedging lets it, and a log entry cost four to six round trips, one after another.

## What was found

| where | what waited | change |
|---|---|---|
| every entry, and a small save's blob | The look that confirms a put followed it. | It is sent beside the put, if the latest will be too old. |
| every entry | The looks at the grants, the seat and the next position asked two homes, and waited for the slower. | On a long link they ask all three. |
| the first entry in an epoch | The look for a twin read each admin's log in turn, before the report and again after it. That once held a closing for 24 s. | Once, and side by side. |
| the end of any batch | Patience is twice the mean of the last few answers, and a batch's slowest come last. It was longest just when only stragglers were left. | Those go by the latest renewals. |
| the start of a drain | It read all letters back, in growing windows, and put those that were only stale. | Earlier ones are spread during the ballot. Its own count once all homes have acknowledged them. |
| the last look | Logs that were ahead of the news took three rounds. It also waited for the archive's reservation. | On a long link it asks for five positions of each. The reservation is made as the drain begins. |
| the closing | It waited for a sign of work to be confirmed. | It does not. |

The first four rows and the last were built together, so only their phases tell them apart. All columns have the [single wait](one-wait-for-any-admin.md), and seed 7.

| | before | with those | with the letters too |
|---|---|---|---|
| 150: commit to the drain's start | 1.2 to 1.9 s | 0.7 to 1.6 s | 0.2 to 0.6 s |
| 150: the last look | 2.9 to 3.7 s | 1.7 to 2.9 s | 2.2 to 2.6 s |
| 150: a save, median; longest | 1.5; 13.7 s | 0.9; 9.5 s | 0.9; 12.0 s |
| 350: commit to the drain's start | 4.2 to 8.0 s | 1.3 to 5.1 s | 0.4 to 1.0 s |
| 350: the last look | 4.4 to 14 s | 3.5 to 8.2 s | 3.7 to 6.7 s |
| 350: a save, median; longest | 12.4; 67 s | 4.8; 30 s | 4.9; 40 s |

Reading five positions showed no gain beyond the noise: 1.6 to 2.7 s at 150, and 3.2 to 7.0 s at 350, on two seeds. The middle column's run at 350 had 12 late sightings.

**What lost.** Reading the letters back beside the grants gained little at 350, since a first drain has a backlog of three windows. It is in "Save round trips in a put and a drain on long links, and ration repeats", and the next commit replaces it.
It also shared a weakness of the old reading, which missed a letter that was still stale on every home.

## The ration

Quicker repeats need a limit, or an overloaded store gets more of them. `reach/ration.rs` allows a tenth of a device's recent requests. A repeat after a failure counts, but is never refused: its caller would begin a whole phase again.
A bucket that fills up was my first thought, but a crowd that had been calm would empty all its buckets at once. So the counts fade. With `--failure-chance 0.01` on 40 ms links `done` took 17.4 to 18.8 s, against 17.4 to 18.1 s without.
Its gain under overload is not measured.

## All together

With `--devices 70 --absent 30 --writers 25 --rate 5 --revocations 1` at 350, on seeds 1 to 4, and with the shorter move and look of the same day:

| | before | after |
|---|---|---|
| closing | 37.5 to 40.3 s | 28.3 to 31.6 s |
| `done` | 70 to 77 s | 56 to 62 s |
| a save, median; longest | 11 to 16; 75 to 104 s | 4 to 7; 28 to 45 s |
| late sightings | 0 | 0, 0, 33, 0 |

These are real processes, each one run of `trace storm --stores 12 --seconds 150`. They were development builds on a loaded machine, and lacked the holds beside a look.

| | the five `done` | target | late | longest save |
|---|---|---|---|---|
| `--seed 5301 --devices 200 --latency-ms 150 1500` | 32, 39, 37, 44, 48 s | 32 s | 0 | 16 s |
| `--seed 5302 --devices 100 --latency-ms 350 4000 --stale 7` | 76, 110, 117, 114, 115 s | 75 s | 63 | 43 s |

At 150 the last helper began 7 to 11 s after the closing, and the median one after 1 to 2 s.

## What is left

**Look first at the late sightings at 350, which may be more than before.** The eight that were printed are of saves made a second after `revoke`, and came with the closing, 30 s later. So I suspect that news misses an
epoch's last entries there, and that such saves now count sooner. My first guess was that holds stop the relays, but the seed with 33 had no holds.

At 350 a closing takes 30 s with holds and 37 s without: 2 to 4 s to the first vote, 10 s of ballot, 2 s of grants, 7 or 16 s of drain, and 6 s to look and close. A move then takes 30 s or more. Revocations 27 s apart therefore get no holds, and their moves queue.

- The look beyond the lost device's log follows the last look, and costs 0.6 s at 150 and 1.6 s at 350. It could run beside it, and be repeated only if that log has grown.
- An admin's signs of work keep its log busy, so a request or a closing waits for half an entry. Several queued entries could share one confirmation.
- `trace faults --seed 608231 --devices 21 --latency-ms 350 4000 --stale 7` had 74 and 117 late sightings in two real runs on a loaded machine, against 159. Those that it printed were at admins that had just come back, and at the restored disk.
  Neither run settled, and one `cut off` took 97 s. The first counted one change as lost: a manifest by an admin about a file that nobody had changed, while a compaction was still under way. It kept no record, so that is not traced. The second lost none.
