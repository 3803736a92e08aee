# A second reading of keepers, ballots and mirrors

A model that wrote none of it read b9739f62, a3b8e876, 99f36daa, 102d6e90, 794faeef, 7eadd7b1 and ab72ed66 for code that decides, waits, and acts on the old decision.
Of 4e9121d9 and a95420af it read how mirrors and volumes are put and cleared. All runs used 164380c6.

**It found no loss, and no false `done` beyond a stated limit.** Three of 150 new seeds do not pass, and none of the three is fixed.

## The seeds

`cranny-lab sim --keepers --seeds 208900000..208900150`. The sweep had to be killed for the third, so it printed no totals.

| seed | what happens | what to do |
|---|---|---|
| 208900008 | After `done`, the revoked device's keys open a blob. It is that device's own unsaved write: it slept for 63 s with the put on its way, and stopped as revoked when it woke. | This is [limit 2](../docs/design/security.md#2-a-request-that-is-on-its-way-can-land-after-done), which the open case `put-that-lands-after-done-is-readable` shows. The checker grants `PutOnItsWay` only if the put crossed a deletion, and a move deletes no reserved name that it finds empty. It could also grant it if the put crossed the last look at that name. |
| 208900090 | The checker objects to three loans that are served after `done`. | A false alarm. The thief gave true receipts from a partner, which had fetched those blobs at places since recalled. `loans::may_keep` allows that, but looks up former places only in the thief's own loot. With `add_loans` of each partner's loot on a copy, for that lookup alone, it finds the partner's three gets and the seed passes. |
| 208900061 | It never ends: the keeper changes the keys every 15 s. | With S = 3 s, a change of keys leaves 7 to 9 log entries by itself, and this seed's `loose_max` is 6. So `bundle_in_turn` asks for the next. The real limit is 8,000. It should count entries against a floor that no change of keys reaches. |

The first two would widen what the checker accepts, so they were left for someone else to check.
With a keeper, the limit of the third no longer grows with the devices. Nobody has counted the entries that a change of keys leaves among many thousands.

## Forced on the real programs

Each run has three stores. The cracker runs with the lost device's live keys after each `done`, and a new device must get every file at the end. All 19 runs passed, and none said `done` while its keeper was stopped.

| order of events | runs | kept as |
|---|---|---|
| A keeper stops while it bundles 520 files that no folder holds: frozen as it reads, puts or deletes, or killed as it puts or deletes. Two revocations begin meanwhile. A third follows the vaulting of the bundle. | 5 | `keeper-sleeps-while-it-bundles` |
| A keeper is frozen or killed as it copies or deletes, while it empties a vault for `lender off` or for a lost keeper. A borrower is revoked meanwhile. S is 1 s. | 4 | `keeper-is-killed-while-it-empties-a-vault` |
| The same in a build with batches of 2 blobs, and once with a store that goes back meanwhile. | 5 | |
| A repair sleeps across a bundling and two revocations, with and without the files. It repairs again after a store has lost the bundle. | 2 | `repair-sleeps-across-a-bundling-and-two-moves` |
| Among 24 devices, two admins revoke at once beside a writer. One is frozen after its first or second vote, for 2.5 s and past the other's `done`. S is 1 s. | 3, each with two ballots | `admin-sleeps-between-its-vote-and-the-decision` |

These cases show no fix, so none has been seen to catch a fault. A slip in the repair's case once took all small objects from the store instead.
The store then passed for empty, and `done` rightly stayed pending.

## Forced in the simulator

- **Overlapping batches.** A vault's batch has 4,096 blobs or 2 GiB, so no seed overlaps two. With `BATCH_BLOBS_MAX` set to 2, the 60 seeds from 208900200 passed. That size belongs in `Env`, so that seeds can draw it.
- **Mirrors.** A crowd shrinks to 12 devices and retires a store, so that no later epoch has mirrors. A former mirror then goes back to a backup. Both `done`s leave no bulletin or volume:
  `crowds::done_clears_a_former_mirror_that_goes_back_after_the_crowd_has_left`. It fails if `may_have_been_a_crowd` counts only the devices that are in.

## Suspicions that the code answers

| suspicion | answer |
|---|---|
| A ballot that waits once misses a rival that accepts. | The rival's vote was acknowledged later, so it reads this one. It then gives way, or waits in full. |
| A waiver erases a vote that is still needed. | Its letter also carries the record that ended the earlier place. |
| A waiver and a lead cross. | Both take `leads_after` under the mailboxes' lock. |
| Overlapping batches raise one store's count out of order. | `raise_count` takes turns for each store. |
| An emptying destroys places by rows that it read long before. | The gate reads each row afresh, and an upload whose places have changed stays among the late ones. |
| A repair puts a member where no `done` asks. | `Refill` names only an epoch in which it has just read the blob, and the gate refuses a row that has a slot. |

## Not forced

- Mirrors on the real programs, and a mirror's put that lands late.
- A fork whose losing side alone was a crowd. Clearing from 100 devices allows for 50 that the winner has not heard of.
- A home that goes back between its acknowledgement of a letter and the drain. It is the same as one that goes back just after the drain.
- A borrower's answer that races a recall, beyond what the seeds draw.
- The gap that a stolen admin's closing leaves if its heads claim a bundle that its pages omit. It was known before this reading.
