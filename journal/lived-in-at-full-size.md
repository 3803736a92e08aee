# The main job in a lived-in space

## The questions

One machine has loaded 100,000 saves beside 20,000 documents. It cannot load a million in time while 150 devices each keep a catalogue, so these need several:

1. With two keepers, 750,000 documents, a million single saves and a roster of 2,000, how long is the worst `done` at a save a second, and at 50? The targets are 28 s and 45 s.
2. When does `moved` come? Is anything late or lost? What happens when a keeper is killed at the peak?
3. Is `done` slower than after 100,000 saves, and how long does an old file take to open?
4. Does the storm of 2,000 keep its promises on new seeds? What if 1,500 of the 2,000 wake within a minute?

**The million was not reached, and both targets are missed.** The load was stopped at 771,867 saves, [because the keepers had fallen behind](#loading). That run has no verdict of the checker, and the peak ran only after 100,000.

## Method

Each space has 750,000 documents of 1 kB, 100 stand-in stores, S = 3 s, two keepers and a third admin. 150 devices run, each in its own process, and 1,850 are absent.
The admins and the devices that get revoked share a machine of 8 cores. The other machines have 4. All are virtual AMD EPYC, the tunnels between them use their processors, and some hosts took half of a machine away.

```sh
crates/lab/scripts/lived-in load 951000 --saves 1000000 --absent 1850    # for `sites`, with --keep
crates/lab/scripts/lived-in calm 952000 --saves 0 --absent 1850          # then with --resume; or `peak 953000`
```

Stores answer at once during the load, and are then restarted with their 40 ms and 300 ms. One old file is opened each second. Every figure is one run of a release build.

| run | saves | machines; cores | build | before the 17 minutes at a save a second |
|---|---:|---|---|---|
| A | 100,000 | 9; 40 | 97a29e2d | Every device restarted, two minutes after the last routine move. |
| B | 100,000 | 9; 40 | 293cb4c7 with 19391f08 | No restart: the load and `peak` were one trace. The stores restarted 35 s after its clock began. |
| C | 771,867 | 17; 72 | the same, and 97a29e2d for the load | 68 minutes to work off the load |

## Results

| run | saves a second | `done`, in order | `moved` | worst `cut off` |
|---|---:|---|---|---:|
| A: 100,000, restarted | 1 | 66, 62, 71, 131, 106 s | 146 to 391 s | 6.1 s |
| B: 100,000 | 1 | 29.5, 29.1, 22, 22, 19 s | 39 to 55 s | 5.2 s |
| C: 771,867 | 1 | 28.0, **62**, 21, **81**, 23 s | 40 to 112 s | 5.3 s |
| B, after 17 minutes at the peak | 50 | 74, 54, 68 s | 85 to 97 s | 5.2 s |
| B, with the revoking keeper killed | 50 | 218 s | 248 s | 150 s |

In run C the keepers took turns. The one that had finished its looks at the load's names took 21 to 28 s, as in run B. The other was still asking for 10,000 to 20,000 names a second.
So age itself seems not to slow `done`, but three revocations do not prove that, and the worst is 2.8 times run B's.

| run | the checker's verdict |
|---|---|
| A | Nothing was lost or late, and no `done` was false. Ten openings failed. The final fetch of every version was stopped unfinished. |
| B | Nothing was lost, no `done` was false, and all 920,298 versions were fetched. **17,167 of 9.4 million sightings were late,** by up to 24 s, and so were 10,345 files. 36 openings failed. |
| C | **None.** The checker had not got through over 4.6 GB of record when the machines had to be returned. The times are from the admins' record. |

In A and B the cracker was stopped with names left to try. B's long waits lie nearly all in the peak, mostly beside its revocations, when the machines with 28 devices each were full.

**The keeper was killed** 0.1 s after it had taken the request, and before any other device had heard of it. So nothing happened, and nothing was claimed, until it started again 123 s later.
`cut off` came 27 s after that, and `done` 95 s. The script meant 7 s and a minute: the request came late, and the replay first read the dead device's folder. In run C the last request came 95 s late.
Both followed the theft of a disk, and were not traced. A keeper that dies later in a revocation has not been run at this size.

| opening an old file | openings | median | p99 | failed |
|---|---:|---:|---:|---:|
| target | | 2 s | 8 s | 0 |
| calm: B; C | 1,000; 1,014 | 1.6; 1.8 s | 3.4; 4.2 s | 1, as the stores restarted; 0 |
| beside revocations: B; C | 300; 289 | 1.7; 1.8 s | 8.4; 18 s | 1; 1 |
| at the peak | 997 | 1.5 s | 4.9 s | 0 |
| at the peak, beside revocations | 406 | 3.5 s | 18 s | 3 |
| with one keeper dead, and a thief borrowing | 130 | 17.5 s | over 20 s | 30 |

An opening fails when its user gives up, after 20 s.

## Where the time goes

[The limit](where-the-time-goes.md#the-limit) is about 15 s. These are run B's median revocations, in seconds from the request. [The columns](where-the-time-goes.md#the-columns) are percents of the time up to the 90%.

| a save a second | devices | half | 90% | last | computing | runnable | disk | sending | asking | no request | why the last was last |
|---|---:|---:|---:|---:|---:|---:|---:|---:|---:|---:|---|
| ballot | 1 | | | 4.1 | 79 | 7 | 0 | 76 | 22 | 2 | It waits S. |
| grants, commit | 1 | | | 5.4 | 201 | 35 | 0 | 93 | 7 | 0 | |
| adopting the keys | 147 | 8.4 | 16.3 | 18.5 | 1 | 0 | 0 | 1 | 16 | 83 | Its timer: no request for 91% of the time |
| drain, closing | 1 | | | 11.3 | 70 | 5 | 0 | 79 | 20 | 1 | |
| movers' shares | 32 | 13.5 | 13.7 | 13.9 | 16 | 17 | 2 | 51 | 39 | 10 | 18 MB, against 7 |
| markers | 1 | | | 15.7 | 81 | 4 | 0 | 77 | 22 | 1 | |
| look | 1 | | | 22.2 | 44 | 1 | 0 | 48 | 51 | 1 | |

| 50 saves a second | devices | half | 90% | last | computing | runnable | disk | sending | asking | no request | why the last was last |
|---|---:|---:|---:|---:|---:|---:|---:|---:|---:|---:|---|
| ballot | 1 | | | 4.1 | 90 | 24 | 0 | 93 | 6 | 1 | It waits S. |
| grants, commit | 1 | | | 7.3 | 173 | 128 | 0 | 95 | 4 | 1 | |
| adopting the keys | 142 | 9.0 | 10.6 | 15.0 | 15 | 475 | 0 | 7 | 48 | 45 | Starved |
| drain, closing | 1 | | | 16.4 | 169 | 46 | 0 | 51 | 48 | 2 | |
| reading the closing | 142 | 39.7 | 46.9 | 55.8 | 12 | 387 | 0 | 11 | 30 | 59 | Starved: runnable 548% |
| movers' shares | 17 | 51.7 | 58.0 | 61.5 | 16 | 458 | 1 | 25 | 32 | 43 | Starved: runnable 430% |
| markers | 1 | | | 58.4 | 157 | 48 | 0 | 37 | 63 | 0 | |
| look | 1 | | | 68.0 | 137 | 24 | 0 | 20 | 79 | 1 | |

In calm that is within twice the limit. **At the peak, 42 of the 68 s went to starved devices,** which had a seventh of a core each. So that figure partly measures too few machines, and the look took only 10 s.
What those devices were computing was not profiled.

## A restart makes `done` slow for half an hour

Run A's 62 to 131 s came from its restart. An epoch counts as old once an admin has looked at it 16 minutes after its emptying, by a clock that nobody can set, and that clock starts again with the process.
So the look at 16 minutes did not count, and another was owed 16 minutes later. Meanwhile each `done` asked for all the loaded saves: the first made 1.2 million gets.
That is safe. It also holds for `replay --disks` if the load has not rested, and for any keeper that restarts after a busy spell.

## Loading

147 writers made about 510 saves a second, ten times the peak. A keeper bundles about 550 a second when it has nothing else to do, so it fell behind. It then fell further:

1. Two minutes into a round of bundling, the first bundles are vaulted.
2. Over 16,000 vaulted members make a routine move due, whatever else that move would carry. Its change of keys ends the round.
3. The move carries every save that is still loose, and nothing is bundled meanwhile.

One such move took 10 minutes. The next carried about 500,000 saves, and took 23 minutes, with 28 devices down at first and three restarts of all.
To break the cycle, both keepers were frozen while the third admin bundled, which took 19 minutes. Each admin then asked for millions of names at 10,000 to 25,000 a second, nearly without a break. One keeper was still doing so during run C's revocations.
**So run C shows a space that had not quite digested its past.** A keeper that returns to a large backlog is likely to meet the same cycle. `Arrears::is_move_due` could wait for the round's end; that was not tried.

**Two devices panicked** during the load with "overflow when subtracting durations", which ended their machines' replays. Both were moving blobs. The build had no symbols.
By reading, three subtractions took the present time before a time that another thread can set, and 19391f08 mends those. No test forces it, and no later run panicked.

## The storm of 2,000

These ran 0bc9d3bc on 17 machines with 124 cores, as in [the second table](where-the-time-goes.md#the-second-table). **One seed of three kept every promise.** None lost a save or gave a false `done`.

| seed | `done` | worst `cut off` | late, of 13 million | cores of 6 that hosts took from the homes' machines |
|---|---|---:|---:|---|
| 955101 | **none came** | 8.3 s | 1 | 1.4, 0.8, 3.1 |
| 955202 | 29, 30, 28, 33, 30 s | 5.2 s | 0 | 0.6, 0.3, 0.2 |
| 955303 | 35, 33, **98, 71, 59 s** | 5.4 s | 81, by up to 3 s | 0.5, 1.7, 0.8 |

In the first, the third home's own log shows a median put of 42 to 48 s for three minutes. Admins put their grants again, took each other for silent, and never closed. A deleted pickup share came back, as it did with 10,000 enrolled.
That home was moved to another machine for the other seeds. In the third, control puts took 28 s at p99 and one drain 62 s. Which store was slow there was not traced.
So one home that is slow to write holds up a revocation, and the repeated grants probably keep it slow.

A home took 2,100 to 2,600 requests a second in calm, about 4,300 during revocations, and 13,900 in its busiest second. Connections were not counted.

## 1,500 wake within a minute

This is the storm's load on those machines, with run B's build, seed 954001 and no revocation. The 1,500 that do not write were offline for ten minutes, and not for an hour. They missed 29,274 saves.

| | target | half | 90% | last |
|---|---:|---:|---:|---:|
| from waking until a device has all that it missed | 60 s | 58 s | 86 s | **145 s** |
| the longest that each of the other 500 waited for a save | 30 s | 43 s | 52 s | **71 s** |

**Both targets are missed.** Nothing was lost, and news was in time again about 100 s after the last had woken. A home took 18,900 requests in one second, and devices fetched 61 GB of blobs in all.
The devices' machines were full, with 200 devices on each, so separate laptops would do better. By how much is not known.

All these runs took about 340 core-hours.
