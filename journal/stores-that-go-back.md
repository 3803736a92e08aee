# One owner for "this store went back"

## The problem

Four modules each decided by themselves that a store had gone back, and each drew only its own conclusion: emptied epochs by their markers, a vault by its lender's
count, links by their heads, and the refill by a choice of old objects. A lender that knew of a restore swept no links and no pickups. No detection stopped a restored
store from voting "not found". The operator, who always knows, could not say so.

## The design

`restores` makes one durable record, on an old count or on `cranny store restored`. The record withdraws `done`, discounts the store, and calls for every sweep and refill.
The lender's count for each vault became one count for each admin and store. A lender of an earlier release reads its old one once.

## What a count replaces, and what it cannot

A count shows a backup from before its last raise. It cannot vouch for an object that was put just before a raise, since the store may go back between the two.
So a look raises it first, and then asks for what is new.

| heuristic | outcome |
|---|---|
| The vault's own markers | Gone. |
| Asking again for the last entry of up to 16 quiet logs and of each grown one, two old blobs, and each issuer's first and latest grant | Gone. One get replaces them, and a look that has something new costs one put. |
| "No restore takes under a second", and counting refusals, in a move | Gone, by the [escrow](escrow.md) and not by the count. |
| `secure_way_in` | Stays. The backup may be from after the last raise and before the commit. Raising after the commit leaves the same gap. |
| Counting refusals in uploads and log puts | Stays. Writers have no count, and one would cost a put for each save. |
| Emptied epochs' markers, deleted shares, links' heads | Stay, as the sweep's list of what to delete. They also serve an admin that went back with the store, or joined later. |

Those signs do not make the record. A thief with a credential can put them, and must not be able to discount a store.

A removed store gets no count unless a vault used it. Its user may wipe it and switch it off, and a record made in between would hold `done` for ever.

The record is the admin's own, like every earlier detection. A fact in the log would withdraw `done` on other devices too, but would have to be
taken back by a second one, and would not work in a space of format 2.

## The loan that only a sleeping lender remembers

The stores and every running device are then just as if there had been no loan, so nothing can detect it. `done` and `moved` wait for each lender that could have lent.
Lenders used to take turns 10 s apart, which would have added 10 s for each to every `done`. Now one waits its turn only if it has something to move, and stops waiting at another's word.

## Scripts that the count's put redrew

One more put gives every later request of a simulated run another latency. No seed was changed. Each of these was run on seeds 0 to 99.

| script in `news.rs` | fails without the put | with it | cause |
|---|---:|---:|---|
| `a_forged_entry_in_a_digest…` | 0 | 1, its own seed | The script hides a log, and left a lane vacant. A reader took that lane, and waited for the log. The liar now holds both. |
| `clocks_that_are_hours_apart…` | 2 | 4, with its own seed | With wrong clocks the lanes change hands often. After one change, each reader of that lane asked about 330 times in 15 s for bulletins that were not there. News was on time, in 6.5 s. Not fixed. |
