# Rotations in quick succession

## The problem

Three failures had one theme: waits that were sized for a single rotation.

| seen in | failure |
|---|---|
| Simulator seeds 58510 and 67986 at cd688db | Among relays, a write took over 30 s while the keys changed several times. |
| `storm-twenty` at 200 devices | `done` took 93 s. I had blamed the overloaded machine, but it gave 93 s again with CPU to spare. |
| 10,000 enrolled devices | Admins raced each other's slow rotations, and news was up to 208 s late. |

All three reproduce on virtual time, in `crates/sim/tests/sim/rotations.rs`. The figures for "before" are
from those tests on ddcac17.

## Relays

The first reading of the seeds was that each epoch restarted a reader's wait for a dead relay. That was
true, but in 58510 both relays were alive. The reader looked for boards in its newest epoch, the relays
put them in theirs, and for 16 s those were never the same.

| option | verdict |
|---|---|
| Restart the wait only once for each board heard | Mends the dead relay, and not the chase. |
| A relay leaves a forwarding board in the old epoch | It has no lease there, so the put could land after `done`. |
| Every reader sweeps when its news is 25 s old | That is the feedback which [collapsed the storm](news.md#the-collapse). |
| A lane is one stream whose names change, and readers also look in the epochs that are draining | Chosen. It removed the special case for new epochs, and the 15 s of entries that each new term repeated. |

Seed 67986 with its latencies drawn afresh 40 times failed 4 times before, and never after.

## Admins

In 67986 three admins revoked within 2 s, and the space went from depth 8 to 17. Each saw a top epoch
that lacked its own revocation, took that for urgent, and merged at once, so the merges raced as the
rotations had. A request that any trusted tip has met is now left to the queue. Three admins that revoke
at one moment made three merges before, and make one.

For slow rotations, f2011b0 had added 3 ms for each device to the wait, and a slower admin was still
raced. Doubling the wait after each merge would learn only from races that had already happened.

| sign of progress | verdict |
|---|---|
| The other admin's own grant, with no commit yet | It shows that a rotation began, and not that its admin is alive. |
| An object that the admin overwrites | A thief could forge it under the old key, and somebody has to delete it. |
| A fact in the admin's log every 2 s | Chosen. It is signed, and logs are deleted anyway. Erasing it only brings the race back. |

## Joiners

A rotation misses whoever enrols while it runs, and the rotation that mends this misses the next. With
one joiner a second for a minute, naming an admin took 14 rotations. Now that sponsors pause for a drain
after a miss, it takes 5 or 6, and ends however long the queue is.

A late grant of the same epoch would need no rotation at all. I did not build it: an epoch's recipients
are signed in its commit, and the drain, the rival notes and the abandoning of drafts all rely on them.

## `done`

With a revocation every 12 s, the first ones waited up to 182 s on virtual time. A drain waited until no
cut-off at all was under way, and S more, and with three admins hearing of each at different times there
was no such moment. It now waits only for devices that may have got no grant of its epoch. Each job also
began only when another admin had heard of the last one's end through a relay, and then its helpers
heard in the same way.

| `done`, worst of twenty | before | after |
|---|---|---|
| 43 devices on virtual time | 182 s | under 60 s |
| `storm-twenty --devices 200 --stores 20`, on the busy machine | 93 s | 78 s, at 96183ef |

Jobs still run one at a time, so a revocation can wait for one job and then need its own. Running them
side by side would save that wait only where jobs are short, and would move a large space's data once for
each revocation.

A helper that is revoked as it reports added a stall of its own. Its report counts only for those that
read it before the revocation, so each heir could wait for another. The job's admin now does those pieces.

## The move against the news

On 18 machines the storm was late after most closings, when the home stores took up to 1.7 s to answer.
Every helper had been sending all that its memory held. I reproduced it with 31 helpers, 3,100 small blobs
and the simulator's bottleneck (`a_shared_move_leaves_room_for_news`).

| requests a second that the stores can serve | no limit on the move | 8,192 in flight for the crew at first | 512 at first, then by the lease's delay |
|---|---|---|---|
| 100,000 | `done` in 27.6 s | | 27.7 s |
| 3,000 | 42 s; saves took up to 6.0 s, and six devices took the slow lease | | 43 s; saves up to 1.3 s |
| 1,000 | **late** | **late** | holds; `done` in 138 s |
| 400 | **late** | **late** | holds |

The middle column also narrowed on delay, but its first burst had already filled the queue, and no renewal
came back to say so. The limit is on objects and not on single requests, because a put that queues after
its lease was checked is a late put.

On one saturated machine this did not shorten the storm's p99, and its last two moves took about 20 s longer
than the first three. Giving way may be why, since leases queue there for want of CPU. No run separates the two.
