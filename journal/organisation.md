# One operator, who can read nothing

## The problem

A model-written trial with 30 people offboarded one of them. `revoke --member` said `done` for the operator's three spaces, and he stayed in two
others, whose admin was never told. To reach every space the operator had to be an admin of each. A dead laptop looked like a healthy one.

| option | why not |
|---|---|
| The operator is an admin everywhere | He reads every investigation |
| He holds everyone's card | He learns folders' names and credentials, can lock out every admin at once, and never learns `done` |
| One roster at a name that all members know | One seized laptop shows the whole cooperative, and can erase it |
| **He only asks, by one inbox for each admin** | Chosen. Nothing is cut off until an admin runs |

## Breaking the paper design

The design was first written on paper, by another model. These were found by reading it against the code, before building.

| find | harm | amendment |
|---|---|---|
| An answer names only its order. Ana says `done` and sleeps, and Bo lets the target in again | false `done` | An ask holds the tied entries, and answers name the ask. A nonce for each run of the command was simpler, but 30 admins would then have to be awake during one run |
| A report replaces the last. An admin restarts while one space's stores are out, and its report drops the joiner | false `done` | A report repeats its last part for a space that is not open |
| After `rekey`, a sleeping admin's report lies under the old key's name | false `done` | The sweep falls back to earlier generations, and `rekey` sweeps the old one last |
| The engine's `done` is not the command's, which also bars invites and looks again | false `done` | An ask is capped at `cut off` until both are done |
| With `since` out of a card's reach, the engine asks only about the last days | false `done` | `needs-word` until those whom the target let in are out, or a person has given a date |
| The limit counts orders. One order can name many tags, and each admin can be given others | a thief empties a space | It counts members revoked by anyone in the last day |
| A held order is released a day later, on a charter that was checked when it came | acts for a replaced key | The news, then the charter, then the holds and the act with no wait between |
| A leaver's hello claims a colleague's tag | the colleague is revoked | The ask names the tag's other claimants, and the admin goes by badges. Deciding that in the office let a third person hide the space |
| The 14 days after a detachment run from its author's date | the thief dates it back | They run from when it was first seen |
| A stolen admin signs as itself from a new device of its owner's | its `done` counts | All that rolls and reports say of an admin counts against it |
| A space revokes its attaching admin with no order. Its thief lists a made-up admin | false `done` | It vouches only for those on each roll that calls it out |
| Who vouched for whom lay in one operator's database | a recovered office trusts nobody | The signed rolls are remarks in the office |
| "His orders lapse" also lapses every offboarding that a retired operator ever ordered | leavers get the next charter | Whoever revokes him files again those from before `--since` |
| A member plants an object that is too large | every sweep fails | It counts as absent |
| An admin looks for a charter only before it acts, and polls the old inbox | orders wait for hours after `rekey` | `rekey` leaves the new generation's number in old inboxes |
| Old badges outlive `rekey`, so the thief could make any | he becomes a person | A person's id is the hash of her code's key. A badge binds only her name, and only the present operator's counts |

No way was found for the operator to learn a title or add somebody, or for his thief to remove the first running admin.

## Simpler than the design

- **The sponsor tells of a joiner, and not the admin.** The sponsor's gate already asks the device, twice, so the rule is one more call there
  and `admin/` is untouched. The price: every sponsor in an attached space must be enrolled, and not only admins.
- **One sweep,** in place of one before the order and one after. Only the target's own reports need be read first. The first build swept everyone
  before it asked anybody, which at 150,000 devices would have delayed each cut-off by 40 s.
- **No inbox for a device that is no admin.** It checks its owner's hello instead, which also mends that after a restore.
- **One place for the latest charter,** whatever its generation. A device that misses one rekey finds the next.
- **The engine keeps nothing.** It has about 170 new lines: the gate's hook, seniority, and a revocation that is not the user's word.
- Reports hold no device names of others. An invite has no field to spare, so a personal one is marked in its secret, which keeps 192 bits.

## Figures

Release builds, three stand-in stores on loopback with 40 ms added, and S declared as 5 s. The 32 cores were shared, at a load of 35 to 60.
`tests/benchmarks/organisation.py` makes the first two, and a simulator test in `device/tests/drawn/org/costs.rs` the last.

| | target | measured |
|---|---|---|
| `org revoke` in 30 spaces, past the slowest admin's own `done` of 19 to 20 s | 45 s | 24.1, 27.1 and 21.6 s |
| `fleet` with 150,000 reports | 30 s, 500 MB | **33.9, 33.7 and 34.5 s**, 367 to 374 MB |
| the same for an office that has seen none of them | | 64.5 s, 458 MB |
| idle requests of eight devices, one of them an admin, over four hours | 3% | 744 on 29,911: 2.5% |

- **The sweep misses its target.** It is 450,000 gets: 75,000 hellos and 150,000 reports, each from two stores. A client has 256 in flight to
  a store, so 23.4 s is the floor. Reading one store would halve the floor, and let one restored store hide a space.
- A later profile used 50,000 reports, at a load of 470 to 590, so its 15.5 to 17.8 s say nothing of the target. A sweep took 21 to 22 s of processor time, and the stores 11 s.
  Printing took 0.4 to 0.7 s. In a development build, 26% of the samples were curve arithmetic, 21% the kernel, 17% HTTP and tasks, and 13% allocation and copying.
  No serial step stood out. So the other 10 s are probably waits for a core while a request holds its slot, which a quiet machine would show. Nothing was changed.
- The first build took 37.8 to 40.3 s. `fleet` then stopped waiting S, which only an order needs, and an operator stopped checking the rolls
  that he filed himself. Together that gave about 5 s, which is all explained by the first.
- Saving a first sweep's records 32 remarks at a time gave nothing (65.9 s before, and 64.5 s with no wait for S). It is in 93c84ab5, and was taken out.
- An inbox every 20 s, with the charter and the hello checked hourly, cost 3.4%. Hence 24 s and four hours.

Fifteen safeguards were switched off one at a time, and a test failed for each. The look for a new charter before acting at first survived:
a stale inbox had told the admin anyway. Its test now waits that out.

## Left open

- [Two trials](trial-of-the-organisation.md) list what they left open.
- The browser's own device has only been type-checked with the new records.
- No test has a lender as the target.
- Admins that act in the same seconds can each use the daily limit once. Closing that needs a saved claim and a wait before each cut-off.
- A sponsor that reads no news for a pairing can miss an attachment of the last 30 s. A device that the kit lets in has no sponsor.
- A member who hides from the start, with another tag and a badge of her own making, is not counted as unnamed.
- A device can claim the tag of a colleague who has not enrolled, who then goes with it.
- A new operator's device asks every old order again, since `done` is kept only in each operator's own ledger.
