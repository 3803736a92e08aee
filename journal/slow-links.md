# A link that is slower than its lease

**The problem.** A lease runs from when its request was sent, so with a round trip above L it has
lapsed when the answer comes. A device picked L when it joined. Lengthening it meant writing its log,
which needs the lease, so a reporter who moved to a satellite link had to join again.

| option | why it was taken or not |
|---|---|
| A command that lengthens the lease beforehand | The user has to guess, and has to do it in time. |
| A long lease for everyone | Every `cut off` waits it out. |
| A ladder of flags (4, 8, 16 s and up) for each device, read by revokers and drains | A drain would read two more names for each device, and one bad minute would slow every later `done`. |
| **One flag for the pickup, and one for the epoch** | A drain reads one name for each open epoch, and the next epoch starts clean. It costs that device's `cut off` 14 s. |

Only the last was built; the others were rejected on paper. `crates/sim/tests/sim/drift.rs` saves a
file at a 6 s round trip.

**What was wrong at first.** The flag was put once and read from a quorum, so one store going back
could hide it. A revoker now asks every home store. The long lease was also trusted from the disk,
which may be a backup from before the flag was taken down, so each start puts the flag again.

## Finer rules of slow flags

[The design](../docs/design/revocation.md) has the main path. These details were moved from that page.

| after three in a row of | it puts | and then has | whoever waits for the lease |
|---|---|---|---|
| renewals that take L, or six that take over ¾ L | its ticket's flag, and waits S | L = 16 s | A revoker looks for the flag S after deleting the shares. |
| looks for grants that outlast their lease, or under a rate limit one that takes P/4 | the epoch's flag | P = E = 32 s, in that epoch | A drain looks for the flag before it closes. |

For 30 s, a look does not count if the device's own timers were late by P/4 during it.
The device renews only after its flag must show, so either the renewal fails or the flag is seen. Once
its link is quick again, the device moves its pickup and is back at its usual lease. Until then it puts
the flag again at each start. An epoch's flag makes the next drain S + 32 s or more, once.
