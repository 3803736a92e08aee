# Exact excuses, and a thief who signs

## The problem

The [first sweeps](sweeps.md) passed partly because the checkers forgave much. Once a run had a vandal or
a clone, whole promises went unchecked in it, and some runs skipped the final checks. The thief only
deleted and overwrote, and never signed. Stores failed fast, and never went silent.

## What was decided

- **Three sweeps.** A run is drawn against honest faults, a thief or clones, and may plead only that
  threat's [excuses](../docs/contributing.md#excuses).
- **An excuse needs evidence.** Stores keep a ledger of puts and deletes. A checker forgives one object or
  write, and only if the ledger shows who touched the name that it hung on. Sweeps count each use.
- **No run skips the final checks.** Where no admin can mend the space, each device is checked alone.
- **Forgery goes through serde.** Hand-written attacks would cover only the fields that we had thought of,
  and would go with the format. The thief traces a record's shape and changes one place in it.

## Each check fails on the old engine

The present simulator was built against the engine of `2dfd085`, and ran seeds 2000000..2010500. Of 3,500
each, 7 failed against faults, 29 against a thief and 11 against clones. A forgery is named by the label
that the run printed, and was not in each case traced further.

| check | seeds that fail there |
|---|---|
| 30 s with a silent store | 2003922, 2004927, 2006350, 2008523, 2008529, 2008583, 2009091 |
| no excuse for a joiner with two shares | 2000775, 2002080, 2002453, 2004011, 2005260, 2007775, 2008629 |
| no excuse for a put by the revoked device | 2001527, 2009726 |
| a backdated `Drop` | 2001994, 2002147, 2006149, 2010142 |
| an enrolment with a copied key | 2000473, 2003653 |
| an epoch that calls an ancestor emptied | 2000014, 2003836 |
| a version under another's id | 2000044, 2008249, 2009206 |
| a changed store address, or head in a closing | 2000257, 2007271 |
| of two copies that save, one stops | 2004719, and 2100106 with `--against clones` |

No drawn run failed two of the checks, so the simulator of 998d954 ran scripts for them on that engine.

| check | script | result |
|---|---|---|
| a copy whose write is lost stops | Two copies each save once, 0.2 s apart on stale stores. One goes away, and the other restarts. | It fails: the write is gone, and its author runs on. |
| a stopped copy keeps its files | A copy writes, and the original stops. | It holds, since that engine stops by setting a flag and removes nothing. It fails with the planted deletion of `checkers.rs`. |

The first script passed three times before it failed. Twice the copies wrote unequal numbers of entries, or read each
other's. Then the write was lost, but the script had settled the cluster beforehand, after which a copy counts as
a lost device and is not judged. Drawn runs settle only at the end.

## Sweeps

Each line is the first run of new seeds. The simulator changed between lines, as the engine did.

| engine | seeds of each | faults | thief | clones | |
|---|---:|---:|---:|---:|---|
| about `2dfd085` | 3,520 | 2 | 10 | 7 | no signing yet; 7 of the thief's were the simulator's own |
| about `5d7b861` | 3,200 | 2 | 1 | 14 | no signing yet |
| the first forger | 1,200 | | 59 | | mostly bugs in the forger |
| the second | 1,600 | | 10 | | epochs were not really changed |
| the third | 1,600 | | 25 | | mostly made-up credentials, which users now cancel |
| `c3b78de` | 2,400 | 5 | 21 | 6 | a further range timed out with 13 failures |
| `3607f9e` | 3,200 | 3 | 25 | 3 | |
| `01a0284` | 3,700 | 2 | 23 | 5 | |
| `998d954` | 3,000 | 1 | 16 | 4 | |
| with `0e3b177` | 3,700 | 10 | 32 | 12 | a regression: `done` left relays' boards |
| `41743b4` | 1,700 | 8 | 9 | 7 | the same, which `eefa313` mends |
| `eefa313` | 2,700 | 1 | 7 | 3 | the last with no agreed chain |
| `460abf0`, and the kit's fix | about 2,400 | 0 | 6 | 8 | one of the last never ended |
| `14b4fb8` | about 2,400 | 2 | 7 | 9 | cut short; 6 counted a copy's saves wrongly. Against `both`, 2 of about 400 |
| `1767bf1` | about 2,000 | 4 | 9 | 6 | 6 seem to have counted a parity's key as a share |
| about `c37549d` | 1,600 | 0 | 3 | 6 | |
| `ee34286` | 5,000 | 5 | 11 | 2 | 8,000 against faults |

The first two sweeps of the chain are missing, since some seeds never ended: 3 of 600 honest ones.

### With a thief or clones

Each line is the first run of new seeds. The excuses are counted in seeds, in the order `ThiefTouched`, `ErasedRecord`,
`ThiefAtWork` and `SignedInRole` for a thief, and `TwinOverwrote` and `TwinUnaware` for clones.

| engine | against | seeds | failed | checks of `done` with an excuse | excuses | |
|---|---|---:|---:|---:|---|---|
| `ee34286` | thief | 4,000 | 3 | 22% | 1,391, 104, 161, 12 | two were the checker's |
| | clones | 3,000 | 3 | 1.3% | 9, 11 | |
| | both | 1,000 | 4 | 18% | | a false `done`: an epoch that was called empty |
| `31b1198`, narrower excuses | thief | 5,000 | 6 | 22% | 1,708, 129, 210, 13 | three missed papers that a thief had erased |
| | clones | 4,000 | 3 | 1.2% | 8, 12 | two false claims by a copy that left |
| | both | 3,000 | 8 | 19% | | four leftovers that only the removed excuse had covered |
| before `d1ed8cf` | thief | 5,000 | 5 | 21% | 1,639, 121, 210, 14 | two `done` on another stolen admin's word |
| | clones | 3,000 | 2 | 1.0% | 6, 11 | |
| `da4f0bd` and the shorter drain | thief | 5,000 | 4 | 23% | 1,688, 133, 202, 14 | two members that never tried a credential again |
| | clones | 5,000 | 4 | | | an edit falsely called saved. A fifth seed never ended, so there are no totals |
| `a390b1f` and the shorter drain | thief | 5,000 | 2 | 23% | 1,675, 141, 221, 9 | a made-up credential, and a duty that spun |
| | clones | 5,000 | 2 | | | a third seed never ended |
| `5e8e49d` | thief | 5,000 | 6 | 22% | 979, 80, 122, 9 in the first 3,000 | three false `done`. A seventh seed never ended |
| | clones | 5,000 | 1 | 1.3% | 21, 23 | a false `cut off` |

The share of excused checks did not fall when the excuses were narrowed. A name that a thief had once touched used to excuse
whatever an honest device put there later, and now only a copy of the thief's own bytes counts. What is left is nearly all that:
the thief puts old objects back, or forges an entry, and then finds it. A pickup's share is excused only by the one record that
names that pickup, and a reader that copies a thief's entry is no longer taken for a twin.

Four excuses grew, each on the ledger's evidence, where the engine does as [the limits](omissions.md#what-follows-from-the-stores) say:

- an object that another stolen device has reported moved, until that device's own `done`;
- a demoted writer's edit that is dated back;
- a manifest or closing that is carried for a demoted author, which readers refuse, and so does not count as published again;
- a pickup whose only record is an erased enrolment, and a write whose number a restored disk has used again.

`ThiefAtWork` is still wider than the names that were touched: any strike excuses all late news until its `done`.

### With honest faults only

Again each line is the first run of new seeds. *Dense* runs have more kinds of fault, and twice as many of each. They failed
about twice as often for each seed, which is what made the rarer holes affordable to find. The excuses are counted in seeds.

| engine | seeds | failed | checks of `done` with an excuse | `PutOnItsWay` | `BackupBroughtBack` | |
|---|---|---:|---:|---:|---:|---|
| `ee34286` | 40,000 | 12 | 1.4% | 842 | 153 | 11 with a fork, or a device that went with its signer |
| before `390bd9b` | 40,000 | 2 | 1.4% | 823 | 146 | lost votes no longer fork |
| `390bd9b` | 40,000 | 4 | 1.4% | 794 | 139 | one was the checker's |
| `1ef745d` | 30,000 dense | 7 | 1.1% | 565 | 197 | one was the checker's |
| after `1ef745d` | 55,000 dense | 12 | 1.0% | 977 | 394 | two false `done`, a false `cut off` |
| with the shorter drain | 30,000 dense | 2 | 1.2% | 623 | 227 | |
| the same, `3342559` and news as a stream | 40,000 | 0 | 1.7% | 954 | 151 | |
| the same, and `67fca11` | 40,000 dense | 3 | 1.2% | 845 | 291 | one is [open](holes.md#open): the kit used twice, with two homes failed |
| `43c4d9f` | 50,000 dense | 2 | 1.2% | 1,076 | 365 | both a device that the kit missed |
| `34cde19` | 35,000 dense | 1 | 1.2% | 772 | 249 | a link that lagged |
| `2c6e337` | 100,000 | 0 | 1.5% | 2,210 | 410 | 3 needed the kit to end a fork |
| `c4d3020` | 100,000 | 1 | 1.5% | 2,237 | 362 | a false `done`, which is open |

### The last sweeps

Each line is the first run of new seeds. They are far fewer than before, and those with lenders were cut short.

| engine | `faults`, of 1,500 | `thief`, of 250 | `clones`, of 250 |
|---|---:|---:|---:|
| `fe1c63e` | 0 | 0 | 0 |
| `75129a1` | 0 | | |
| `463aacb` | 1 | 1 | 0 |
| `31cf50c` | 1 | 0 | 0 |

[The failures are open](bugs/three-seeds-of-the-last-sweeps.md). At `31cf50c` the folder's random test passed 2,999 of the seeds 9100000..9103000.
In 9101193 one device for a moment showed a file both under its name and as a conflict copy. By its log, a user overwrote it, and the test took the second copy for lost.

## What sweeps found in the chain

- The kit, on hearing of an admission that was not published, looped without ever waiting. No check runs
  then, so a sweep now names a seed that takes a minute.
- An admin admitted a device from its own unsaved manifest, and a restore then lost the papers.
- The kit could not grant to an admin whose enrolment a thief had erased. Letters now carry their sender's.
- After a reset, a sponsor sent the other side's epochs too, and the joiner refused them all.

## What the thief found

- An admin committed an epoch that excluded itself.
- A stolen admin's plan of a move could leave an epoch out.
- `done` did not wait for the thief's own device if that was also revoked by name.
- A writer could sign other bytes under another's version id. Ids now name their author.
- Nothing compared a stolen admin's epoch with its parent: see [signed lies](signed-lies.md).

## Wrong turns

- `serde_reflection::Value` cannot give back a map, so changed epochs silently failed to decode and the
  sweep looked good. They are now encoded again by hand, and CI asserts that each trick is played.
- Two thieves granted keys to each other's puppets, which no single revocation can undo.
- Copies were judged before a restarted one had opened.

## What random runs leave unjudged

- `history`, a restore and an undo are not judged after a clock jump or a forgery, nor an undo after a compaction.
- A device that comes back from a backup gets its 30 s from when the stores can serve its keys.
- Only one store in a run loses its data.
- If a thief has erased records that no remaining admin can put back, each device is judged alone.
- The thief finds the fields to forge through serde, so it covers a new field with no change. It forges no archive page, and no number that is far from a true one.
- Runs with `--naps` have no thief, clone, keeper or drive. With `--browsers`, a browser's storage may be evicted in half of the runs, and it moves no data until the faults end.
- Two excuses exist only for scripts that pin a limit, which have `limit_` in their names. A random run that needs one fails.

`tests/load` does not judge mounts, drives, credentials or the page.
