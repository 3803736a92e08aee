# The time to `done` on the agreed chain

## The problem

The chain puts a ballot before each rotation: one wait of S for the admin that signed the last record, and
two for any other. The first build that ran on it took 47 s to `done`, where 2dfd085 takes 35 to 38.

All runs are `trace storm --seed 5 --devices 200 --stores 12 --seconds 150`, with development builds, on
8-core machines with their disks in memory. Cells are the worst of the five revocations in each run.

## Where it goes

One revocation by the last signer, from time stamps in the engine, with the first row of changes below:

| step | seconds | forced? |
|---|---:|---|
| request and ballot | 3.8 | S; 2S for another admin |
| grants and commit, then their third copies | 2.1 | two round trips |
| drain | 14.0 | 2S + E |
| read the logs, and close | 1.5 | two round trips |
| helpers hear of the job, copy and delete | 3.0 | |
| wait S, read back, report | 3.2 | S |
| the admin hears the last report | 2.9 | no |
| delete the markers, wait S, read back | 4.7 | no |
| **`done`** | **35.2** | about 22 with this ballot; 25 for another admin |

## The first round: nothing but the ballots won back

Each row adds to the one above. Most have one run, so differences under 4 s may be noise.

| change | 40 ms links | 150 ms links |
|---|---:|---:|
| 2dfd085 | 34.8, 38.3, 35.5, 36.7 | 138, 127, 102 |
| the chain, first build | 47.2 | 226 |
| repeat slow deletions and read-backs; poll helpers sooner; read the logs wider | 44.2 | 134 |
| markers go once every piece is deleted; a job goes on during a rotation | 40.6 | |
| a move does not wait for a clean epoch; slow grants are repeated | 36.8 | 138 |
| a save waits only for the revocations known when it was asked for | 36.2, 43.5, 36.5 | 118, 123 |
| the first build, with only the changes that end starvation | 45.4, 44.3, 46.4, 41.7, 45.9 | 201 |

So all the changes together only win back what the ballots cost. With S = 0 they took 20.0, 19.6 and 19.9 s, and 2dfd085 19.9, 19.7 and 21.9. With 100 devices on 350 ms
links and S = 7 s it took 341 s, against 335. `storm-twenty` at 200 devices took 61 s, against 76 for 2dfd085 and 81 with only those changes.

Those changes waited as commit 13d5175 while wrong answers were open, and are the base of the second round.

## The second round: a shorter drain, and no phase held by one helper

The log (`CRANNY_LOG=1`) gained a line for each step, and the timelines chose the changes. Each row adds to the one
above and has one run. The changes within a row were not measured apart, so the timelines give each one's share.

| build | 40 ms | S = 0 | 150 ms | 350 ms, S = 7 s | twenty |
|---|---:|---:|---:|---:|---:|
| before | 42 to 46 | 23 to 24 | 201 | | 81 |
| A. two epoch leases | 34.0 | 16.1 | 116 | over 299 | |
| B. the job's pipeline | 23.1 | 11.8 | 47.6 | 225 | |
| C. a duty of its own for finishing; the admin asks after helpers less often | | | 54.0 | 231 | 53.6 |
| D. an archive waits for no revocation; only a leaver's pieces are looked at again; quicker news | | 11.7 | 46.9 | 155 | 28.2 |

| change | step | before | after |
|---|---|---:|---:|
| A. Puts have a lease of 4 s, and a look from the last second confirms them. | drain | 14.0 | 7.0 |
| B. Only this epoch's volunteers help, and the closer reads their offers directly. | the last helper begins | 6 to 8.6 | about 1 |
| B. A small request counts for less on a long link. | deleting, 150 ms | 5 to 7 | 2 to 4 |
| B. The admin examines the stores while helpers read back. | last report to `done`, after an admin | 4.3; 24 at 150 ms | 0.5; 2.5 |
| B. The looks before a closing run side by side. | last look, 150 ms | 3.6 to 4.5 | 1.6 to 2.7 |
| B. A blob is put again when the keys change, and its piece goes on. | failed rounds, 150 ms | 25 | 0 |
| D. An archive's pages need no clean epoch. | drained to closed, 350 ms, in a stream | 21 to 28 | 6 to 8 |

**Why two leases.** The drain waited for every device's lease, though only a put can make a closing wrong. A
reader that accepts an entry which the closing lacks already carries it. So only `done` waits for readers, S + E
after the commit, and by then the job is at its last wait.

| option for puts | drain at S = 3 s | why not |
|---|---:|---|
| a lease of L | 8 s | On 150 ms links about one look in 30 outlasts it (estimate), and three in a row raise the slow flag, which costs 32 s. |
| the old lease, and a look after every put | 6 s, but nothing deleted for 11 s | Helpers share no clock, so the job would have to carry that wait. |
| **a lease of 2L, confirmed within its first quarter or by a later look** | 7 s | It costs about one look for each save. A later look works however slow it is. |

**Where 23 s go.** Request and first vote 0.7, two steps of a ballot 6.7, grants and their last copies 0.9, drain 7,
closing 0.8, helpers hear and delete 2.3, the admin hears and deletes the markers 1, S and read-backs 3.6. The
floor with these waits is 5S + 1 s + about twelve round trips, or 17 s. The last signer needs one S less.

**The misses.** At S = 0 a reader's lease of 8 s runs from a commit at 2 s, so 10 s is the floor itself. On 350 ms
links one rotation takes 25 to 35 s, 14 of them in the ballot's waits, and the trace asks for one every 27 s. They
queue, and so do the jobs. The first revocation there, which meets no queue, took 78 s.
With the revoker killed, `done` took 65 to 71 s where 2dfd085 took 44 to 53. That was measured last, and not traced. The next
admin waits 3S + 4 s for each place in the queue, and then gives the dead one's open ballot two steps, which it need not.

## Wrong guesses

- That the drain and the ballot were all that mattered on slow links. Moves stalled for 8 s at a time, because
  the next revocation had been asked for and its ballot was not over. Saves stalled for up to 41 s in the same way.
- That the read-back of the markers and the look for a restored store could simply run side by side. A restore
  between them would lose its marker and be missed, so the look is repeated if a marker came back.
- That the look at earlier jobs could run during the drain. It marks an epoch as seen, and the closer then skipped
  the logs that a stolen admin had closed early. It now starts with the job.
- That a request may be repeated whenever renewals show no queue. They show one two renewals late, and by then
  a store of 1,000 requests a second had been sent everything three times. A repeat now needs an answer to a later request.
- That helpers from the job before would do. They had stopped watching, and heard of the next through a relay.

The shorter drain also moved scripts onto three older faults: a closing that was skipped by its sequences alone,
manifests that were not carried once a reset made the other side's closing count, and a hung put forgotten at a restart.

## Not built in these rounds

The hold and the single wait [came later](shorter-waits.md).

| idea | would gain (estimate) | why not |
|---|---|---|
| a hold under each device's grant name, put with the first vote | 7 s | Every save in the space stalls for the ballot. A shared hold will not do: a thief erases it. |
| admins acknowledge votes, in place of the wait of S | 3 s | Only while every admin is online and polls its mail each second. |
| a ballot's first step waits 2S and its second not at all | S, for the last signer only | The worst case stays, and the model assumes equal waits. |
| copying during the drain | up to 7 s of a large move | Without deleting, it can fill a store so that the closing cannot be put. With deleting, it acts before the look for rivals. The [vault](vault.md) removes the copying instead. |
