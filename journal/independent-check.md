# What the checks could not see

The replay checker and the simulator both passed for hours while proving less than the docs said.
This is what a second reading found. [Promises](../docs/reference/promises.md) describes the check as it is.

## A flag that the record could not explain

A 2,000-device storm counted one `false_done`, for an object of unknown kind. Only the cracker knew
what a name was for, and it had been stopped before it reported.

The record was gone, so the cause rests on a count and a reproduction. An admin's keys open every
ticket, and so name every device's notice. One revocation follows the admin's theft in that trace, so
exactly one notice is new to its thief. With 300 devices (`trace storm --seed 102 --devices 300
--stores 20 --seconds 130`), that thief was served 885 shares that it could not open, three notices
that it had, its own notice, that one, and nothing else.

Two ways to keep every object identified:

| option | cost |
|---|---|
| Record each name's kind before asking | Millions of lines for one cracker in a large space. |
| Stop asking, wait for the replies in flight, and report those that failed too | One line a run. Chosen. |

The checker had also excused any control object that the thief already had. That made a leftover log
entry harmless only because this thief had been thorough, so it now counts.

## A thief who looked away

Both crackers took the keys when a revocation was asked for, and looked again at `done`. By then the
old logs and grants are deleted. So neither could name a blob written in between, or an epoch that a
concurrent rotation had granted: the objects most likely to be left behind. `checkers.rs` plants such
a blob, and without the change below the run passes.

| option, in the simulator | processor time for a seed |
|---|---|
| As it was | 0.32 s (200 seeds) |
| Read again each second in which a device has learnt something. It can still miss a short-lived entry. | 0.56 s (200 seeds) |
| At `done`, first read all that has been deleted since the request. Chosen. | 0.26 s (800 seeds) |

These are development builds on a busy machine, so only the middle row differs by more than noise.
Real stores keep nothing that is deleted, so a replay's thief reads every 6 s, in small spaces only.

## Traces that did nothing

`compact-away` and `faults` freed 0 bytes. Nothing is garbage until every device has published a
view, and none did within a trace's three minutes. `compact-away` now has them do so, and
`compact-faults` frees 3 to 7 MB over 69 compactions while nodes fail.

## Faults that no replay had

Both of these were inside an excuse of the simulator's, so no seed could have found them.

| fault | what happened | fix |
|---|---|---|
| A store is restored from a backup during a move (`lost-disks`, seeds 202 and 5001). | The move then deleted the marker that would have shown it. `done` was false for good, and a thief read 311 versions. | bda264f: before `done`, ask each store for one deleted name of each piece. |
| A device is restored from a backup made before it moved its pickup. | It could never open again. Revoking any admin or sibling was enough. | eb5c6c5: the old shares stay, since a revoker deletes every announced pickup anyway. |

## Changes of stores, and the kit

`change-stores` and `recovery` were the first to run these on real processes. They found two faults
in the product, both of which the simulator could not see:

| fault | why the simulator missed it | outcome |
|---|---|---|
| After a home store was removed and switched off, no revocation reached `done` (`change-stores --seed 12 --devices 12 --stores 4 --stale 1`). Old shares and grants stay on it. | It never switches a retired store off. | The engine still waits. `store remove` now says that `store destroyed` must follow, and the trace does that. It then held. |
| A recovered admin was locked out, when one home was down as it entered and another lost its disk 30 s later (`recovery --seed 76757`). | It excuses a two-share pickup on a store that lost data. The third reading below kept that excuse, although no document stated the limit. | Not fixed. The trace is unchanged, and fails with that seed. |

The second came in the final check, after seven other seeds of `recovery` had run without it. Three
earlier flags were faults of the replay:

| flag | cause | change |
|---|---|---|
| `false_done`, for two grants | The kit and a since-revoked admin had issued them, and nobody else can name them. That limit was stated, but no trace had reached it. | The checker allows exactly those. |
| `stuck`, for `store destroyed` | The command also waits for moves that others start, and outlasted the replay's 180 s. | The replay waits 360 s. |
| the same, on the next seed | The replay's user gave up at one failed put. | It retries, as the command line does. That trace then held. |

## Excuses wider than their limits

The simulator excused any slow put for ever, and every undeleted object once a run had a vandal or a
clone anywhere. The guess was that narrowing them would fail many seeds. It failed 3 of 3,000, and no
saved write was lost without the excuse for a device that saves while it is being revoked. Larger
sweeps under the narrow excuses then found both real faults and a few cases cut too close, which
were given back one by one.

A third reading tied each remaining excuse to its cause. A lost pickup needs one for each missing
share, a leftover object needs a blow on its author's own records, and a client that fetches after
its cut-off must have been served a pickup.

## Tests that changed with the chain

These verdicts are model-labelled, by a model that wrote none of the changes. It read every change to an
existing test or checker since the first release, and asked whether the order of events, the promise and
each limit were the same.

| test | what had changed | verdict |
|---|---|---|
| `vandals`: a reader forwards what shows an unclean epoch | The accomplice never got in, and the admin's deletions were held back. | Weaker. The first script is back, with an admin as the thief, and the hold is gone. |
| `regressions`: an interrupted rotation is not committed | A wait before the check let a commit be put and swept. | Weaker. It now demands that none is put. |
| `back_doors`: a thief revokes its revoker | A wait of 20 s before the sleeper's write was dropped. | Weaker. The wait is back. |
| `transfers` | All six ran with S = 0.5 s, for the sake of one. | Weaker. Five have S as before. |
| The simulator's users | They took the kit at any fork, which would hide a reset that never comes. | Weaker. They do so only when told to. That showed two faults in one short sweep: a fork that one admin alone knew of was never reset, and one that only the kit can end did not say so. |
| Drawn runs | No seed had both a thief and a clone any more. | Weaker. `--against both` has them, but no test runs it. |
| `regressions`: a commit lands after `done` | `done` used to be withdrawn until it was gone. Now it stays until its issuer is back. | Weaker, and left as a pinned limit. That epoch is already emptied. |
| `gaps`: a thief hides a demotion | The demoted admin could finish a revocation. Now that takes the kit. | A cost of the chain. |
| `rotations`: an heir steps in | It takes two epochs, not one. | A cost of the chain. |
| r29 | A second device's clock bears out the week. | As strict: it still fails without its safeguard. |
| Six scripts with `blind_setup` | Their devices put without looking first. | As strict: the same entries are overwritten. |
| `outages`: a gap in the target's log | The target may not mend the gap. | As strict: without that there is no gap. |
| A file that is open when replaced | It is no longer replaced, and `in_use.rs` tests that. | Stricter. |
| The command line's harness | It adds `--yes`. | As strict: one test runs nine such commands without. |
| Replays | `check` gets 3 minutes, not 90 s. A file that `status` calls open may be late, and the library may tell of a file 1 s late. | Each loosens only a check that is newer than the release. The second takes `status` at its word. |
| A device's report to a revoked admin | It may outlast `done`, as a grant may. | A new excuse, and as narrow: what its key leads to is still judged. |
| The other ported scripts, and the excuses | Merges became waits for one epoch, and four limits became promises. | As strict or stricter. |

## Upgrades that no test had tried

Real programs of both formats, with an admin killed at each step, stores out or replaced, rotations and
revocations that cross, and invites and pairings from before. Most held. These did not:

| fault | fix |
|---|---|
| Stop signs lay on a quorum only. After one outage and one lost disk, an older program called a write saved that nobody would read. A replay found this too. | They are put on every home store before a closing, and again by a repair. |
| An invite from format 1 was answered before the chain began, and so was spent for nothing. | It waits for the chain. |
| An admin's `sync` waited for new keys for a joiner, and so never made them. | It changes the keys first. |
| `check --repair` mended no content after an upgrade, and blamed the stores. | It first closes the older epochs. |
| The kit took an upgrade by an admin that format 1 had revoked. | It asks for a signpost. |
| `pair` never ended for a traveller to whom a space had been offered meanwhile. | The earlier offer is withdrawn. |
