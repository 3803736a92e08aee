# Polling by deadline unless someone is there

## The problem

Every device polled as if its user were watching. A save kept all of them quick for minutes, and in a space of over 16 it
started two relays. With one save in two hours for each device, a space of 100 cost 3.1 gets a second for each, where an
idle device needs 0.22.

Figures are from `cranny-lab census`, one seed each on virtual time, with S = 3 s, three admins and a few writers far busier
than the rest. A quiet run has about a dozen saves, and each build draws them anew, so those are good to a third.
79f80067 has every variant of the next two sections, behind environment variables.

```sh
cranny-lab census --devices 100 --writers 100 --rate 0.014 --revocations 0 --warm-up 400s --calm 1000s
```

## Quiet spaces

Gets a second for each device, and the median seconds until a background device sees a save:

| design | 4 devices | 14 | 36 | 100 | 14, a save every 20 s | 60, the same |
|---|---|---|---|---|---|---|
| before | 0.48 | 1.64 | 1.71 | 3.15; 3.7 s | 16.3; 0.9 s | 4.1; 2.5 s |
| quick polls every 1.5 s, and not 0.4 s | 0.30 | 0.47 | 1.68 | 2.74; 4.5 s | 7.9; 1.8 s | 4.3; 2.4 s |
| that and the shared sweep | | | 1.23 | 2.17; 3.3 s | | 4.5; 1.6 s |
| that and the deadline | 0.28 | 0.37 | 0.99 | 1.66; 8.4 s | 4.6; 6.7 s | 2.6; 6.6 s |
| **all three** | 0.28 | 0.37 | 0.51 | 0.63; 7.7 s | 4.6; 6.7 s | 1.65; 10.1 s |
| backing off after news, in place of the deadline | 0.28 | 0.41 | 0.55 | 0.73; 9.2 s | 6.1; 3.8 s | 1.88; 9.6 s |

Backing off pauses for half the time since the last news. It gains only where saves come close together, and there it doubles a
reader's requests. Nobody waits at such a device, so the deadline won. The traffic had no sessions of editing, which would favour backing off.

The shared sweep also cut puts from 0.030 to 0.004 a second, and a put costs 12 gets. With 300 devices it at first left 1.63 of 4.02 gets.
Relays stopped only after 23 s with no ring, which seldom came. They now stop when saves are few, and that gave 0.98.

**The deadline stayed at 30 s − S − 8.5 s.** Leaving another S for a dead sweeper would take an idle device past $0.25 a month.
The wait for a board lies inside the 8.5 s instead, and ends with a sweep at 26 s.

**Only a wall clock can date a board that is read so seldom.** A proof without clocks would need to know who rang, and rings overwrite
each other. So a board from the future sends its reader back to relays for an hour, and a reader rests only while both relays' clocks agree
with its own. An error of 9 to 16 s can pass unnoticed, so a resting reader also peeks at the last ringer's log. On a quorum, beside the board, that
took the space of 300 from 0.98 to 1.19. On one store, after the board, it is 1.08.

## Busy spaces

With 200 devices and ten saves a second, a background reader's requests a second, and its kB:

| design | reader | relay |
|---|---|---|
| before | 3.76; 2.9 | 213 |
| the deadline | 3.09; 3.5 | 209 |
| that and round-ups | 2.53; 5.9 | 210 |
| that and sweeps of a quorum every 6 s | 2.28; 3.0 | 229 |
| **all three** | 1.78; 4.3 | 228 |
| with sweeps every 8 s | 1.83; 4.2 | 209 |
| with a quorum for each board | 1.90; 4.5 | 227 |
| with backing off | 3.39; 5.1 | 228 |

I had expected rests of 18 s. But a rest runs from what the relay has *proved*, and two sweeps of one store each prove things 8 s late.
A quorum half as often lengthened rests from 8 to 12 s. Of a poll's 15 requests, nine are now the look for grants.

Round-ups save requests and cost bytes, since they overlap. At a bucket's prices for egress they lose money in a very busy space.
They stay because the homes' requests are what runs out. Background waits are 9 s at the median and 18 s at p99, where they were 2 and 5 s.

Tests caught resting readers that were late in three ways. One relay lied about its lag, so a rest is now bounded by both lanes. Dead boards
passed for relays, so a term must have gone on after its first. And a new relay repeated only 15 s of entries, where a rest is longer.

**Not built: stores for each lane.** They would take about a fifth of the homes' requests in the storm. But sweeps of restored stores, late puts and
removed stores all take control objects to be on the homes, and a miss there is a false `done`.

## Group bells

In a roster of 2,000 with 20 writers, a relay fell from 695 to 200 requests a second, and from 1,241 to 434 during a revocation. Waits did not change.
With 500 writers it gains less, since their logs are read all the same.

A relay may skip a log only if its writer surely rings, and a writer's roster may be old. So the rule goes by the epoch: whoever has its keys has the chain
up to it. A space that has grown therefore gains only from its next change of keys. A writer need not ring within 90 s of its last saved entry, since a relay
that has that entry reads on for longer. A new relay reads every log once, and takes each bell that exists for a new ring.

## Smaller changes

| change | why | alone |
|---|---|---|
| A large space's readers each draw one log end to read again. | Each read 16. | With one other build between, a reader fell from 1.84 to 1.57. |
| A writer whose ring is held up accepts a colleague's. | R2 takes one put a second to a name. | 15 saves at once finish within 6 s. |
| A reader with a wrong clock seldom probes for earlier bulletins. | Each miss costs a look for grants. | One seed cost 10 requests a second. After it, 17 of 17 stayed under 6. |
| A crowd rests for 6 s even if its relays lag, and its admins relay last. | On a loaded machine readers stopped resting, and the revoker was a relay. | Not measured under that load. |

## Tests that now keep their readers attentive

| test | with background readers |
|---|---|
| `news::a_busy_large_space…` | A median of 8.7 s and a p99 of 16.9 s, against its 3.5 and 8 s. |
| `news::clocks…` | 17.6 s at worst, against 15 s. |
| `news::the_death_of_every_relay…`, `rates::news_is_quick_again…` | They miss 12 s and 2 s. `attention::resting_devices…` holds the first story to 30 s. |
| `branches::a_restored_admin_does_not_reuse…` | The admin has time to write under the new keys, which is the `limit_` test beside it. |
| `ballots::an_admin_that_cannot_end_a_fork_reads…` | The other admin has time to empty the epoch and move its pickup. [That breaks two promises](holes.md#open), with attentive readers too. |
