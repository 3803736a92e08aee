# Where the storm of 2,000 goes

This is a diagnosis and a list of work. None of its fixes was built when it was written. Parts 1 and 6 [now are](movers-that-are-slow.md).

The storm of 2,000 has almost no room on 32 cores, and each change of keys needs several seconds of all of them. News is then late. Movers take late news for
silence and repeat each other's work, which keeps the machine full. That loop seems the largest part that can be removed, and a census on one core shows the repeats.

| mark | source |
|---|---|
| *measured* | [The full run](processor-time.md#the-full-size) of 56482dc8, or a census below. Each is one run. |
| *by reading* | The code, with no run that isolates it. |
| *estimate* | Arithmetic on those. Every expected gain is one. |

**The collapse is older than the latest changes.** ecf28a29 had 6.5 million late sightings, and three of its five revocations never ended. A run with only 696, and `done` in 38 to 71 s, was of eeab0ac9
with its loop over pairs of stores cut out. That is 93 commits earlier, and was 70 to 100% busy already. So a small added cost may have been enough. Nobody has bisected it.
What did grow since ecf28a29 is the blobs fetched, from 40 to 92 GB.

## The budget

| in the 150 s, *measured* | core-seconds | cores |
|---|---:|---:|
| devices | 3,520 | 23.7 |
| stand-in stores | 760 | 5.1 |
| thieves and the replay | 120 | 0.8 |
| idle | 350 | 2.4 |

With stores in that proportion, a device can have 1.28% of a core on a full machine, and **0.9% on one that is 70% busy.**

**The storm of 1,000 is a quarter of the news, and not half.** `--devices` also halves the saves and the bytes. Its 0.95% is at 25 saves a second, and polls are half of a device's time.
So with nothing amplified, 2,000 devices need 0.95 to 1.4% each, or 24 to 35 cores with the stores (*estimate*).

| one change of keys, as a fifth of the run's total (*estimate*) | core-seconds | ms for a device |
|---|---:|---:|
| `read_closings`, with its writes and folds | 78 | 39 |
| `walk_grants`. That includes the routine looks, so it is an upper bound. | 27 | 14 |
| the move: 53% of the requests, at the clients and the stores, with its repeats | 120 | |
| the saves that waited 5 s for the ballot, and arrive together | 25 | 12 |

That is 250 core-seconds, or **8 s of the whole machine,** and half of it needs no move. All else takes 22 cores. The 10 that are left clear it in over 20 s, and the next revocation comes after 27.
These shares are from a run that had collapsed, so a healthy burst is smaller.

## A collapse on one core

```sh
cranny-lab census --seed 32 --devices 90 --absent 110 --writers 30 --rate 50 --bytes 9000 --stores 20 --latency 40ms --p99 300ms \
  --warm-up 80s --calm 5s --revocations 3 --gap 27s [--starve 3s]
cranny-lab census --seed 33 --devices 70 --absent 130 --writers 50 --rate 25 --bytes 60000 --stores 20 --latency 40ms --p99 300ms \
  --warm-up 60s --calm 5s --revocations 3 --gap 27s [--byte-limit 1500000]
```

Each takes three or four minutes in a development build. This one was from about the time of 56482dc8. The counts are for the seconds in which a revocation was under way.

| | first | starved | starved, seed 34 | second | limited |
|---|---:|---:|---:|---:|---:|
| those seconds | 52 | 115 | 122 | 48 | 282 |
| the worst `done`, in seconds | 18 | 62 | 68 | 16 | 228 |
| movers' blobs: MB put | 611 | 584 | 561 | 1,241 | 785 |
| MB fetched | 629 | 1,621 | 1,385 | 1,283 | 4,963 |
| **fetched for each put** | **1.0** | **2.8** | **2.5** | **1.0** | **6.3** |
| thousands of deletions | 84 | 277 | 258 | 35 | 178 |
| MB of pages that readers fetched | 7 | 31 | 17 | 1 | 23 |
| thousands of entries that readers took from logs | 2.5 | 21.6 | 17.2 | 0.5 | 3.8 |

A smaller load can hide it. With 25 saves a second and 30 s of warm-up, starving raised the ratio only to 1.3. Processor time is free in a census, so it shows added work, and not the loop closing.

## The work, by expected gain

Each part has files of its own. Paths are in `crates/engine/src` unless they name a crate.

| part | files | expected gain |
|---|---|---|
| 1. Movers repeat each other | `moves/` | 55 to 65 of the 92 GB, over half of the deletions, 2 to 4 cores, and the main loop |
| 2. Every device pays for a closing | `logs/{archive,relayed,forward}.rs`, `state/{archive,forks,strays}.rs` | 1 to 1.5 cores, all of it in the burst |
| 3. All databases fold together | `crates/device/src/database/` | 1 core, and a peak of 4 s |
| 4. Looks that are repeated, or in the way | `revocation/{finish,recent,batches}.rs` | a full look each time that a report is late; a keeper's `done` |
| 5. News that is fetched twice | `news/` | 5 to 12 GB, and under a core |
| 6. Slowness that lengthens a drain | `leases/`, `blobs/get.rs` | 28 s of a closing, when it happens |
| 7. The lab | `crates/lab` | none for users, but it decides what the storm shows |

Together the first three would bring the 30 busy cores to about 25. But that run had also fallen behind with its work, so this may end the collapse and leaves no slack. Do the record-keeping of part 7 first.

### 1. Movers repeat each other

A healthy mover puts three copies and fetches three times: the old copy, the gate's proof and the escrow's release. So 23 GB put explains 24 GB fetched.
Desks fetch about 2 GB, and one reading of every page by every device would be 4 to 10. **The other 55 to 65 GB are most likely movers'** (*estimate*). The full run's split by role was not kept.
In the starved census, movers fetched 93% of the added bytes of blobs (*measured*).

| cause, *by reading* | fix | risk to safety |
|---|---|---|
| `clear.rs`, `crew`: a helper is silent if this device has *accepted* nothing of it for about 20 s, in a job's first minute. The run's news took 31 s at the median. A helper whose own poll is stuck finds everyone silent, and `my_pieces` gives it all 256. c1ce1e36 guards only the early relief. | Read the owner's log before taking its piece. Count silence only up to `reader.covered()` or that reading. Take one helper's share at a time. | None, since the gates do not rest on who moves. A dead helper must still be relieved when relays are dead too. |
| `pieces.rs`, `move_blob`: a blob that another has moved costs five fetches and no put. `has_every_new_piece` fetches all three copies, and then the gate and the escrow fetch it. An owner that comes late pays the last two. | Ask first whether any old name is served. If none is, delete nothing, and only read those names back. | It must stay a read-back after S, and what shows goes through the gate. The heir's fetch also finds a copy that a dead owner left short, so keep a look at each new name. |
| `Round::is_finished` and `Crew::left` ignore `swept`. So a piece that is reported deleted is moved again in full if its second report is late. | Only read such a piece back. | A thief's report must not count. The admin's look is the check. |
| `help` chooses its pieces once, and then hears of others only through the relays. | Choose again after each few pieces. | None. |
| `start_job`: a second crew begins beside the first one's read-backs, and each crew starts 32 times wider than at ecf28a29. | Start narrow while `time_queued` is long. Try this last. | None. It may cost a healthy move a second. |

**Measure** the ratio and the deletions in both censuses. The aim is under 1.3. Then check that `done` is no later with a helper that is really dead.

### 2. Every device pays for a closing

`read_closings` takes 11% of the devices' time, and `apply_pages` is only a third of that (*measured*). Having the entries spares a reader none of the rest.

| cause, *by reading* | fix | risk to safety |
|---|---|---|
| `finish_closing` is one transaction. `forget_archived` scans and removes about 2,500 manifests, and rewrites a row for each of 500 writers. `forget_cursors` removes 500 more. The closing is written twice, and `note_log_lengths` rewrites every epoch's row, changed or not. | Skip the rows that are unchanged. Remove archived manifests later, in small batches, at a random time. | Forwarding and the fork checks take a row to mean "not archived". Record the decision in the closing's transaction, and test crashes in between. |
| `needs_page`: pages are in the order of authors, so each has some writer's latest manifest. A reader that is a bulletin behind needs them all. `apply_record` then gets and parses each manifest that it has. Starved readers fetched 33 and 62% of each layer, and healthy ones 11% (*measured*). | Put the last 15 s in a page and a blob of their own. | Each author's records must stay in order. `covers` grows. Do not skip a record by its hash alone, since readers must agree on what a stolen admin adds. |
| `just_behind_closings` waits only if 4 manifests or fewer are lacking. A closing that is found in an admin's log overtakes the bulletins, and `Backlog::prune` then drops the entries that were held. A relay that lacks over 300 takes the pages, and so makes everyone need them. | Apply what is held first. Let a relay read the logs however far behind it is. | A revoked device's entries must still wait for the closing. For a reader that is far behind, pages are cheaper than entries, so leave it those. |
| `forward`: while a device holds a missed manifest, `missed_manifests` parses every manifest at each wake-up, under the state's lock. Its turn can be 58 s off. | Keep the list until a closing or a carrier changes it. | A stale list could drop a manifest. Compute it afresh before a publication or a closing. |

**Measure** with counts in `crates/sim/tests/work.rs`: rows written and manifests parsed for one closing with 500 writers.

### 3. All databases fold together

The database's share rises from 18 to 28%, and folds take 160 ms for each device (*measured*). The causes are *by reading*, and no run has named the tables.

- A manifest's row is cheap if it is removed while it is in the overlay. The journal allows 6 MB for that. When closings are late the rows reach the runs, and their removal makes `runs_to_keep` merge the whole shard.
- A device that is behind accepts 1 MB of manifests at once. As rows that can pass `DIRECT_BYTES_MIN`, and `Database::write` then folds at once.
- Five times the writers rewrite five times the rows of chains and cursors.
- **Every device has the same thresholds and takes the same rows.** So all fold within one poll of each other. At about 60 ms a fold, that is 120 core-seconds (*estimate*).

Draw each database's allowance at random from a range, which only spreads the peak. Then let removals pile up further before they force a merge. Neither changes what is durable, and both cost some memory or disk.
**Measure** by playing one device's recorded calls alone, with the bytes of each fold by table.

### 4. Looks that are repeated, or in the way

`conclude` makes the look beside `hear_last_reports`. If one report is not there after about 20 s, **it throws the finished look away and begins again** with the markers (*by reading*).
The starved censuses sent 183 and 186 deletions of markers in place of 103, which is four more rounds. In one full run, 23 s passed from the markers to `done`, which fits that wait as well as a slow look.

After the first miss, wait for the reports before looking again. That only changes the order. Keeping the first look would be quicker, but needs a proof that no late helper can have put a name back.

**A keeper's revocation at 50 saves a second** is mostly volume (*estimate*). Sixteen minutes are 48,000 saves, with five places and about six log names each. That is half a million gets, or 50 s at 10,000 a second.
It also delays the steps before it (*by reading*):

- `look_early` begins S after the request, in the middle of the cut-off and the ballot.
- `for_each_name` keeps 1,000 to 4,096 gets on their way, since a crowd's look has a floor that ignores queues. Each other request then waits 0.1 to 0.4 s behind them.
- Urgency ranks requests only under a store's own limit, and so does `yield_to_cut_offs`. A device's own line is first come, first served.

Hold that look to a few hundred gets until the closing is out. A later look proves no less. That should mend `cut off` and the saves, but not `done`, which needs fewer names.
Sharing the look among keepers would make `done` rest on another's word. **Measure** with the census of [keepers](keepers.md#done-against-age), seed 542.

### 5. News that is fetched twice

Much of the 12.6 GB of round-ups is by design. Three quarters of the devices read them in place of the boards' entries, and all news together went only from 17 GB at eeab0ac9 to 21.
But a device took 40 round-ups and 76 bulletins, which is 1.3 to 2.6 times what one lane put (*estimate*). **The starved census does not show that,** so these causes are only *by reading*.

| cause | fix |
|---|---|
| `recall_bulletins`: with three logs behind, a reader goes back through up to 15 round-ups, and then through the other lane's, from the homes. If no relay published the entry, all of that is in vain. | Stop when a batch shortens no gap. Read the other lane only if the first is silent. |
| `ask_mirror` shuns a mirror after a second or so with no bytes. A starved reader cannot tell that from its own delay, and asks a second mirror and then the homes. | Do not count the time by which its own timer was late. |
| `relay`: a new term's first bulletin repeats 30 s of entries for every reader. | Begin after what the old relay's board listed. |
| `read_numbers` takes a whole round-up for one bulletin that was stale. | Ask for that bulletin at the next poll. |

News proves nothing by itself, so the risk is to the 30 s alone. Keep the tests in which a relay leaves a writer out.
Starved writers also took 62,000 entries from logs, where healthy ones took 13,000. That is not traced. **Measure** by first counting the entries that arrive twice, by their source.

### 6. Slowness that lengthens a drain

| timeout | what it adds | fix |
|---|---|---|
| `hold_epoch_of`: three looks that outlast their lease | One device's slow flag makes the drain 35 s for all. With `--starve 8s` one took 36 s, and in the limited census 67 flags went up (*measured*). It is not known whether the full run had any. | Let a device whose own timers are late try for longer first. **Never shorten the drain:** saves rest on it. |
| `read_laid_out`: 1 s for a piece | A second and a third copy, outside the ration of repeats, even while the first is arriving (*by reading*). Two such reads at a time are allowed, which is all of a reader's pages. | Count it in the ration, and wait while bytes come. That risks only time. |
| `question_if_late`: a manifest that waits 5 s, or for new keys | Its writer asks for its blobs again. That is probably why writers found 3,244 blobs in the starved census, against 64. | None. It guards saves, and was 4% of the added bytes. |

### 7. The lab

**A revoker is not starved by its own process** (*by reading*). `rig.rs` gives each admin one, and lowers the others' priority. `cut off` stayed under 10 s.

**The devices that it waits for are.** A relay or a helper shares two threads, and about 0.4 of a core, with thirty others. A helper's part of a move is 1 to 4 core-seconds (*estimate*). That is 3 to 10 s of the whole share, which the thirty need too.
In one full run the median helper took 16 s, against 2 s among 1,000. Each of the three mirrors has one thread for 670 readers, and the stores take a sixth of the machine.

- Keep the whole census of each full run, with `--record`. The split by role would have settled part 1.
- Count the rare paths in the census, which `StepLayer` now drops. Takeovers, slow flags and changes of relay would then be figures.
- Record the busy cores in each second, to see the burst.
- Try `--devices 1000 --rate 50 --megabytes 2000`. It gives one device's true cost at the full rate, on a machine that has room.
- Moving the stores to a second machine would free five cores. That changes the test, so report it apart.
