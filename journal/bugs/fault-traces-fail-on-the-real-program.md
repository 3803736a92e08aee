# The record checker raised two false alarms

**Found by.** `cranny-lab trace NAME --seed 9901 | cranny-lab replay - --program CRANNY`. `recovery`, `lender-faults` and
`lost-lender` reported 268, 40 and 4 objects that a revoked admin knew and that outlasted `done`. The cracker gained nothing in any.

## A grant was taken for a blob

Following each object through the stores' logs showed only grants, shares, parities and forwards, which sleepers and the kit need.
Admins check those at the pace of a move, and the checker took everything at that pace for a blob.

| option | verdict |
|---|---|
| Excuse what the cracker calls a grant. | The stores' logs are there to judge without the cracker. |
| Count no name that was ever put as control traffic. | A parity and a repeated grant are only ever put by a repair. |
| Send those checks as control traffic. | They would queue ahead of saves. |
| A label of their own, `Traffic::Repair`, in the queue of moves. | **Chosen.** Nothing is paced differently. |

A repair of a blob is still a move, so one that is left behind is still caught. Log entries that an admin has checked were
covered by accident, and are now judged like all other entries, by the cracker.

## A repack was called lost

A compaction that a revocation interrupts goes on after `done`. The replay saw two quiet seconds, listed the catalogue, and then
recorded the repack, which that listing lacked. Ignoring saves after the end would also ignore a repack that is really lost. So a
replay now waits for the compaction, and its repacks are audited with everything else.

**Test.** `an_admin_is_revoked_during_a_compaction_and_a_blob_that_stays_is_noticed`. Its trace raised the first alarm in ten runs of ten, and
the second in six.

## Seen once each

At 75129a1, one run of `faults` had an object that was put again just after its deletion. At f2c801d8, one of 30 runs of
`trace storm-admin --devices 200 --stores 12 --seconds 150` reported one false `done`. Neither record was kept.

## New seeds

**The four traces,** with `--program` and seed 61017, at 56d3a667 on a crowded machine. `recovery`, `lost-lender` and `faults` held.
`lender-faults` had three objects that a revoked writer had put, each on one store, and that nobody deleted. One was read back once, 3 s later.
That is the pattern of `see_serve`'s canaries, which hold one zero byte under a random name, and stay if their task is dropped. The record has
no sizes, so this is inferred. They were labelled as moves, and are now repairs.

A second reading also found that `check --repair` put blobs back under the new label, which the checker would have missed. They are moves again.

**`storm-admin`,** as above, on 42 new seeds at a276bf73, seven at a time on 32 cores. None had a false `done`, a lost write or a fetch after its revocation.
But 23 had late sightings, and 30495888 was also stuck. The lines that were kept all name the folder of device 0, at worst 76 s late (919687610).
The replays shared one limit on watchers, which two ran into, and seven of them waited long for their host's processors.
Two at a time, neither of those seeds had a late sighting. But 919687610 had one false `done`, and this time the record was kept.

## The thief dropped an answer

The object was a share of another device's pickup, which a stolen admin can name and cannot open. The checker allows that, if the cracker's haul says what it was.
The next revocation had deleted it 0.4 s before the thief asked. That get was slow and stale, and was served. After 250 ms the thief's client hedged it, and took the
second answer, which was 404. So the store's log had an object that no haul explained, and the checker rightly assumes the worst of those.

It needs a slow, stale answer within S of a deletion while a thief is at work, which fits one run in thirty. The unrecorded run at f2c801d8 had the same trace and count, but that it
had this cause is a guess. Excusing every name of a pickup would have ended the alarm too. Instead the thief no longer hedges, so it sees all that it is served.

Eighteen more seeds (270108001 to 270108018) at 8286cd2d, three at a time beside builds, kept every promise. That makes 60, and points to the shared limit on watchers for the late ones.
