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

## Finer rules

[The design page](../docs/design/repair.md) gives the normal path, and leaves these out. They describe format 4.

An admin looks at each store hourly, at each `sync`, and whenever the store comes back. It asks for its [count](../docs/design/repair.md#stores-that-go-back), the markers, emptied epochs' commits, and the next blobs of its
[scrub](../docs/design/repair.md#the-scrub). It also asks for what is new since its last look:
a blob of each upload, and on a home store each log entry and each grant to itself or from itself to the kit. There it
asks too for its own share, which no change of keys renews. A store for content only gets one look an hour, however often the admin starts or syncs, and
is not asked for uploads that are younger than its bound.
Beyond the latest eight emptied epochs, a `sync` asks for markers and shares at most hourly, unless the count has gone back.
If the newest marker or one of those is missing, the store has lost something. It is refilled from the others, and the
admin's status says so until then. If only new entries are missing, only they and their blobs are copied. An emptied epoch's marker means that
it was restored from a backup: the revocations that this undermines are withdrawn, and that epoch's
names are deleted from it again, once its logs there have been read for what a sleeper saved since. `check --repair` also asks each store for up to 1,024 names of every
emptied epoch. The emptied epochs' markers are also asked for before any move ends, and by a running admin every minute
times the number of such epochs and of admins. A sweep deletes a kept blob only once
it has read or made an intact copy elsewhere, since the backup may have taken that copy's place. A vaulted blob whose
place it cannot read becomes common again. A sweep first puts the newest commit back if that is gone. Any device finishes a
sweep that it has begun. A repair never puts into an epoch that is due to be cleared.

Two names take turns, so a restore between a raise's read and its put shows in the other. A sweep asks for every name, since a backup may lack the markers.
A store's "not found" still counts if a late put of this admin's explains the old count.

If a store that has gone back leaves a look for grants short of a quorum, the admin adopts the commits that it finds all the same, and gains no lease. So it hears that another home is destroyed.

A place that shows no sign of the space is *suspected*, tagged and refilled, and no deletion there counts. If the old contents return, the admin tells the others which tag the wrong place has.
Each admin then leaves a token in the store, under a name that only it can make, and suspects a place without it. `store restored` ends all that. A lost admin's word counts only if the revoker had heard it before the loss. The revoker repeats it as its own, and withdraws that if its user gives an earlier `--since`.

A disk can be unmounted between a look and the put of a marker, count, keepsake or token. So the device notes each on its disk first, and does not count it until the place has shown something else of the space
after the put. If it shows nothing else, the sign is deleted again.

### Sleepers on a restored store

To a device that has slept since a backup, an emptied epoch may seem the newest. If a quorum of that epoch's homes shows its marker, a sweep spares the names at which the logs go on.
It deletes the rest and the marker, waits two drains, reads the logs again, and only then deletes those. Of several homes, one that has the newest commit needs none of this.
