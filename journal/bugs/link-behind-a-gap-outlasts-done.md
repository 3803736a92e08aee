# A link whose record lay behind a gap outlasted `done`

Seed 5812300393, against `both`, left a link of a revoked admin's open after `done`. The first guess was that the revoker had never read
the link's record. The narration's list of log entries showed otherwise:

1. A thief put a second manifest 1 at position 0 of the stolen admin's log, and the revoker read it.
2. An honest copy of that device overwrote it with manifest 2, and went on with 3 to 7. Two of those recorded links.
3. The revoker's cursor was past position 0, so all the later ones waited for manifest 2. Its closing gave that chain's head as 1.

So it had the records, unapplied, and the stores held the missing one all along. Two saves of that copy were left out too.
A reader did look again at the entry before a *fork*, but it finds a fork only as it applies a manifest, and these never came due.

| option | why not |
|---|---|
| End the links that waiting manifests name | It mends links alone. Saves, enrolments and pickups behind the gap stay lost. |
| Hold `done` while a gap is open | A thief could hold it for ever, by skipping a number. |
| Every reader looks again as soon as it meets a gap | The store may still serve the old entry, and the wish to look is lost in a restart. |
| **The closer reads the entry before each gap on every home store, after the drain** | Chosen. It follows from what is on the disk, costs no request unless there is a gap, and the archive tells everyone else. |

`a_link_ends_whose_record_lies_behind_an_entry_that_replaced_a_forged_one` is the script. Without the change it fails with the seed's message.

## That was not enough

Under more seeds the same script failed again. The admin got a stale "absent" for the log's last entry, took that for a loss, and put the *forged* entry
back over the honest one. So the first option was needed as well: before it reports a move finished, an admin ends the links that waiting manifests
name. And a reader that knows a chain to be forked waits S, and looks again, before it puts an entry back. That narrows the race, and without a
conditional put cannot close it. A link whose own record is the one overwritten is still unknown to all but its sharer.
