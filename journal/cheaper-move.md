# A cheaper move, and what `done` waited for

## What a moved blob costs

For a small blob on stores that give half of all answers stale:

| requests | before | now | floor | why the floor |
|---|---:|---:|---:|---|
| fetch the old copy, put three | 4 | 4 | 4 | |
| the gate's read, the escrow's | 3 | 3 | 2 | each proves something that the other cannot |
| deletions | 5 | 5 | 5 | no record says whether a stand-in was used |
| the mover's read-back | 5 | 0 | 0 | the look asks again |
| the admin's look | 5 | 5 | 5 | `done` rests on it |
| in all | 22 | 17 | 16 | |

A log entry falls from nine requests to six. A byte is still fetched three times, put three times, enciphered or deciphered five times and hashed three times.
In a profile of a storm that moved 1 GB five times, hashing and the cipher were 3.5% of all processor time, and copies and fresh pages about 7%. Waking threads was 12%, and the rest had no peak. So requests were cut, and not passes.

## The read-back is left to the look

In format 4, a crew of eight or more no longer reads back a deletion that every store has confirmed. Its helpers report a piece finished as soon as it is deleted, and release their escrow afterwards.

`done` never rested on the helpers' word: the admin asks for every name, S after the last deletion. The gate proves what it did, and a test loses the new copies and sees them put back after `done`.
**What is given up is one independent read of each name.** A name that comes back is now found by the look, whose sweep of that store is dearer than a mover's second deletion.
Older formats keep the read-back, since their admin may look only at a sample. So do drives, sole stores, and a vaulted blob's first copy, which the gate may leave alone.

Every writer has a spare reservation, so nearly every helper had a name that it denied again after S. Those three denials now come in a row, and the look is the fourth.
Reading back one piece in sixteen was tried first, and never committed. It kept half the helpers' second reports, and showed nothing that the look does not.

In the census of [a shorter move](a-shorter-move.md), with only this switched off and on:

| | off | on |
|---|---:|---:|
| movers' and admins' gets of blobs | 108,000 | 76,000 |
| all requests while revoking | 329,000 | 276,000 |
| `done` | 18.0, 16.4 s | 17.1, 17.4 s |

So it gains no time in a healthy census. It removes a wait for the slowest of 32, which counts where helpers are starved.

## Smaller changes

None was timed alone.

| change | why |
|---|---|
| The admin of a large crew gives the last two shares S, and half as long again as the others took. | In every revocation of a storm on many machines it redid them as their reports were on the way: 600 MB and a full core, beside its look. |
| A helper gives a piece up once another reports it deleted. | The same. |
| A large crew reports once, and idle devices do not offer if 64 are awake. | Each manifest is read by 2,000 devices, which is a quarter of a core-second. |
| Eight writers do without the other admins. | One that has just changed the keys deletes nothing for 2S and a lease. |
| A helper that is no admin does not wait for its own saves. | Only an admin can hold an unsaved closing. |
| Up to 64 KiB is enciphered and hashed on the calling thread, and a blob's name is derived without ranking 100 stores. | Seven changes of thread and nine rankings for each blob, by reading. |

## Throttled requests

With 1% of puts failing and 0.5% of requests throttled, the move was not the cause. The stores' logs showed an admin's end of the job standing still in steps of 12 s.
Two refusals within twenty requests make a store count as limited, and then any refusal keeps it so. Upkeep's requests then go four in 12 s, and upkeep held the turn at a store's count meanwhile. The job's end needs that turn.
A turn is now taken at a move's urgency. The census could not show this, since it has no pacer, and no test does.

| `trace storm --seed 4403 --devices 100 --stores 20 --seconds 110 --late-put-chance 0.01 --throttle-chance 0.005` | the five `done` |
|---|---|
| 70ce5948 | 17, 26, 37, 17, 20 s |
| with that and the rest of this entry | 18, 15, 17, 20, 20 s |

Each is one run on a loaded machine. With the same faults, `storm-midway --seed 4601 --devices 150 --stores 12 --seconds 100` took 18 to 24 s, and 36 s where its admin was killed. Nothing was lost or late.
Any other lock that upkeep holds over a request can stall in the same way.

## Slow links

A small blob takes four round trips in a row. Each helper's last blob waited for a single get of 5 to 7 s. So on a long link, a mover asks two stores at once for a blob of up to 64 KiB, three for a new copy, and repeats a straggler.

```sh
cranny-lab census --devices 60 --absent 40 --writers 30 --rate 2.5 --bytes 9000 --stores 12 --latency 350ms --p99 4000ms --stale 7s \
  --warm-up 40s --calm 10s --revocations 4 --gap 27s
```

| the worst `done` | seed 7 | seed 8 |
|---|---:|---:|
| 70ce5948 | 101 s | 101 s |
| all of this entry but those reads | 109 s | 101 s |
| with them | 89 s | 80 s |
| with them, except in a queue | 95 s | 83 s |

On real processes, each one run of `trace storm --stores 12 --seconds 150` on a loaded machine, before the exception for queues:

| | the five `done` | earlier, on other seeds | target | late |
|---|---|---|---:|---:|
| `--seed 4501 --devices 200 --latency-ms 150 1500` | 31, 28, 29, 36, 42 s | 32 to 48 s | 32 s | 0 |
| `--seed 4502 --devices 100 --latency-ms 350 4000 --stale 7` | 84, 83, 105, 95, 100 s | 76 to 117 s | 75 s | 0 |

**Both miss.** At 150 ms the two slow ones had their closing at 20 and 22 s, where the others had it at 12. At 350 ms a closing with no holds takes 35 to 48 s, the move about 20, and the markers and the look 17 to 25.

## 2 GiB on MinIO

Nothing here applies to one admin and one store, so it stays at about 11 s, against a target of 9. In a trace on a loaded machine, the first GiB was copied in 1.7 s of a drain of 4.4 s. All else followed the closing:
the second GiB, 4 GiB of reads, and 2 GiB written to the escrow and flushed.

| not built | why |
|---|---|
| Copying more than 1 GiB ahead. | It gains at most 1.7 s. The store must hold that twice, before the closing that lets anything be deleted. |
| Filling the escrow during the drain. | It is the likelier gain. But the job's other blobs could then wait for room that only later ones free, and a small disk would deadlock. |
| A crew's downloading during the ballot and the drain. | It is a sixth of the bytes and one round trip of four. Holds keep the offers back until the commit, so no helper knows its pieces. On a full machine it saves no processor time. |

## What to do next

1. From the last deletion to the markers takes 3.5 s at 150 ms, and 4 to 8 s at 350. The look at each store's signs could be made while the admin hears the helpers.
2. A refusal by chance should not keep a store counted as limited.
3. Each blob in escrow is a file with three flushes. Small ones could share a file.
