# The look's pace and volume

## The problem

Each `done` asks again for every name of the epochs that were [emptied in the last 16 minutes](recent-epochs.md). With twenty revocations it took over 100 s among 1,000 devices.
With keepers at 50 saves a second it took 78 to 114 s, and the look also held up the cut-off, the ballot and the saves.

**Neither target is met.** The look no longer harms other work. But `done` is still the number of names over the admin's rate, and no change here lowers the number.

## The floor

| case | names for one `done` | at 10,000 gets a second, and S | at 25,000 |
|---|---:|---:|---:|
| keepers at 50 saves a second (counted) | about 800,000 | 83 s | 35 s |
| the last of twenty revocations, 1,000 devices, 150 s (estimate) | 450,000 | 48 s | 21 s |
| the same with 2,000 devices and 300 s (estimate) | 1,100,000 | 113 s | 47 s |

The keepers' names had been estimated at half a million. Half are blobs: five places each, in 1.4 epochs. Half lie on the three homes: 70 log entries a second, the next entry of each of 2,000 logs, and the hints.
A home that serves 5,500 gets a second, as S3 does, needs 25 s for its part with nothing else to do.

A get costs an admin about 55 µs on loopback, in a profile of 70ce5948. A quarter is the kernel's, an eighth is allocation, and the rest is flat. So 25,000 a second take 1.4 cores.
The admins averaged 9,000 on 0.7 of a core: the pace held them back, since it fell to its floor whenever the machine was full.

## What changed

| what | why |
|---|---|
| All of a device's looks share one window, which follows the queue on its own line. | Each list had its own pace, and each allowed a queue of half a second. Measuring logs had none. |
| The queue is the least delay among a round's answers, each against its store's quickest. | A store's own queue delays only its answers. So a crowd does not narrow the window, and the admin's own line does. |
| A store gets at least a request for every four devices, where it was sixteen. Routine looks get a sixteenth of the window beside an urgent one. | The homes' lists are the longest. The looks at 16 minutes come as a hundred lists at once. |
| The looks that earlier revocations lack run beside the job. | The check of a lost helper's pieces takes a second, and waited for the whole of the next job. So did each `done` that it withdrew. |
| A finished look is kept for 30 s while a report is late. After that, the report is awaited first. | It was thrown away after about 20 s, just before another helper's report came. |

On virtual time, one seed, with the changes together. Only the first three can show with keepers.

```sh
cranny-lab census --seed 542 --devices 24 --absent 1976 --writers 18 --lenders 2 --stores 100 --latency 40ms --p99 300ms \
  --device-rate N --bytes 1000 --rate 50 --warm-up 1s --calm 1020s --revocations 3 --gap 130s
```

| gets a second | build | `done` | worst `cut off` | first closing | saves: p99; longest |
|---:|---|---|---:|---:|---|
| 10,000 | 70ce5948 | 78, 114, 99 s | 11.5 s | 22 s | 6.0; 15.6 s |
| | after | 81, 98, 83 s | 5.1 s | 11 s | 2.0; 8.5 s |
| 25,000 | 70ce5948 | 36, 46, 39 s | 6.6 s | | 3.7; 13.7 s |
| | after | 37, 38, 43 s | 5.1 s | 10 s | 1.8; 9.0 s |

Twenty revocations 6 s apart, with 50 of 1,000 devices running and no limit on the line, took at worst 48.5 s before and 49.2 s after (seed 701). Seven in a space of 200, where the looks are short, take up to 32 s.

On real processes, 70ce5948 took up to 103 s for twenty among 1,000 devices, and that was not run again. Among 2,000 on several machines, 75127f42 took 32 to 107 s in one run, with each admin at a full core throughout.
So 25,000 gets a second have not been shown on real processes, and the cost of a get was not measured again. Find out first why an admin uses only one core.

A single move's last look was no quicker: 4.3 to 4.9 s from the markers, against 3.9 to 4.6 s, with a roster of 500.

**A loss that this caused.** As first written, the kept look gave a false `done` if a store went back during the wait. I had argued that no late helper can put a name back, and had dismissed the restore.
A second reading showed it in six of six seeds, and 91dc6231 asks for the markers again.

## Tried, and taken out

| what | result | commit |
|---|---|---|
| Up to 512 requests at a crowd's homes, for 256 | 35, 40 and 37 s at 25,000 a second. The line was the limit, and not the homes. | 53d8c85d |
| Opening connections during the wait of S, with 4,000 gets of random names | No gain on virtual time, where a connection is free. It was not measured with TLS. | 904ad743 |

## Fewer names: not built

| way | gain, by estimate | why not |
|---|---|---|
| A mover announces each piece and epoch before it puts. | none | In a stream every piece is under way in nearly every epoch. |
| A mover uses no spare place without a record. | a quarter | It ends the hedging of slow puts, and a thief can erase the record. |
| Count the 16 minutes from the closing. | a tenth | A repair can put later. |
| **Each device says that all its puts in an epoch were answered.** Only the names of the silent are asked for. | nearly all in a healthy space, and half in a stream | `done` would rest on words. A copy of a disk, an earlier run and a lost helper each need a rule, and any helper may have taken any piece. |
| Admins share a look. | half | `done` would rest on another admin's word. |

Only the fourth changes the order of magnitude. Begin there, in the model: movers would have to claim pieces in their logs before they put.

## Large accounts

With homes held to 5,500 gets a second, a drain among 2,000 devices took five minutes. One burst past the limit cut the admin to 50 requests a second or fewer, which suits an account that allows ten.
A device that has been served 400 in a second now keeps a half to a sixth of its peak. In one run of that storm afterwards, last looks took 10 to 46 s.

**That storm still fails:** `done` took over 200 s or never came, and news was late. The crowd alone fills the homes, and 1,841 devices then raised slow flags.

That run also showed saves that waited three minutes on movers. A report held the log while it waited for a turn among the mover's own blobs. On one store that refuses 15% of its requests, the mean save beside a move fell from 10.3 to 3.7 s.
