# Waymarks

**Problem.** A cut-off learnt of a moved pickup only from the device's log. Any member's thief can erase that entry, a copy of the device can overwrite it, and
two stores can lose it while the third is out. Tracks only made an admin say `pending`, and only one that the mover knew. The pickup stayed, even after `done`.

| option | cost | verdict |
|---|---|---|
| Stay `pending` while a home is out, or the revoker is newer than the device's last word. | minutes for many ordinary cut-offs | It destroys nothing. |
| Make a new pickup need an object of the old one. | none | A revoked admin could then lock the device out for good, which moving exists to end. |
| Derive each ticket from the last and the epoch's key. | 3 gets for each epoch and ticket | Two copies would put one share's name twice. |
| Number the tickets, as a card's trails do. | 2 gets | Two copies take the same number. |
| Take one of 16 places at random. | 32 gets | They meet once in 16. |
| **Take a number with a splitter, and leave the ticket there.** | S more for a move; 4 gets for each ticket in a cut-off, and 8 more if it has moved | Chosen. |

**The rule.** No store gets a share before it has that pickup's waymark. A disk opens with a read quorum of shares, and a revoker hears a write quorum. So it hears
a store that had the waymark before its share, and no whole backup has the one without the other.

**Names.** There is a way for each admin and sibling, under their pair secret. Those who come later use the member key, the newest warden's pair secret, or the old
ticket alone. Whoever can name all of a reader's ways and can also erase the log can open the new ticket, and [no cut-off holds against that thief](what-no-store-prevents.md#a-thief-that-can-name-a-pickup).

**Content.** It is the announcement's sealed ticket, sealed again under the epoch's key, since a revoked admin keeps the warden key. The device signs it. A waymark that
does not open holds `cut off` back as a track does. So do more than 64 turns or 8 unannounced pickups, which bounds what the device's own thief can make a revoker read.

**Turns.** A mover puts its bid, waits S, sees that the turn is not taken, marks it taken, waits S, and reads its bid back. If two both find it open, both bids
were there before either mark showed, so at most one reads its own. Only that one puts the turn's waymark. No timing is assumed beyond S, so a pause does no harm.
A repeated bid that lands after another's could still let both win. A turn may have no winner, so each winner also puts a *stile* at every turn up to its own.

**Left.** An earlier release leaves no waymark. A card follows only its own trails, and `travel` and `passphrase` only the log. An admin whose demotion was hidden
knows only the old homes, and finds nothing there if the mover had left them all and they took no put.

## Finer rules of cut-offs

[The design](../docs/design/revocation.md) has the main path. These details were moved from that page.

1. Put the notice, and delete the shares, of every pickup that the device has announced. One that it has outgrown and
   retired is left to the later pass that reaches every store.
2. Wait S. Look for grants, closings, new announcements, waymarks, tracks and slow flags, and read the deletions back.
   If the device's chain has a gap, ask every home store for its logs.
3. Wait out L. Meanwhile ask every home store for the end of the device's logs, and try whether the
   stores can undelete, with the device's former homes that take the trial and are not cleared. An admin records such a power by a rotation,
   and the step fails until then. If the stores refused the notice, as full ones do, look for announcements once more. If
   another pickup has turned up, start again.

A device moves its pickup when a share is lost, when the home stores change, and at leisure when a
device that knew its ticket is revoked, which without `run` is its next `sync`. It announces the new ticket in its log, sees that every home store has all of that log,
and leaves its waymarks. Only then does it put the shares, so any backup with a share has its record. It waits S, looks for a notice, fetches its old pickup again,
and only then writes the ticket to disk. So the mover sees the cut-off,
or the revoker sees the announcement and the shares. A ticket with any unacknowledged share is abandoned. The old
shares stay, so that a disk restored from a backup still opens. A new passphrase also moves the pickup,
and then destroys all earlier ones.

A log can be erased, overwritten or lost, so a revoker also follows *waymarks* from each pickup that it knows. A waymark is the new sealed ticket, sealed again under
the epoch's key and signed. Its names derive from the old ticket and each admin's or sibling's pair secret, the member key, the later warden's pair secret, or nothing more.
They hold the number of a *turn*, which no two copies of a device take: the mover bids, waits S, finds the turn open, marks it taken, waits S and reads its bid back.
It also puts a *stile* at each turn up to its own, and a revoker reads on while it finds those. A waymark that does not open counts as a track.

A stolen admin can hide the announcement's epoch from a sleeper. So before its wait the mover leaves a *track* for each admin, former admin and
device of its owner: a card's [trail](../docs/design/cards.md) with no ticket, under their pair secret. A revoker that finds one past the pickups that it knows says no
`cut off` before `done`, and its drain reads every report.

A pickup on another set of stores than the present homes is *outgrown*, and a cut-off would need those stores too. So its device
deletes those shares, and waits S + L. Every move, but for a passphrase, first puts a *forward* on the stores that both pickups
use: the new anchor, under the old one's key. A backup that finds its shares gone follows the forward. A new passphrase deletes the forwards.
A pickup that a released program left has no forward, so it stays while enough of its stores are in use.

A device *retires* the pickups that it destroys, as outgrown, for a passphrase or when it leaves: it announces their tickets again, with a
lease of zero. Admins mend no retired pickup, and delete its shares from a restored store. A device that has retired as many
pickups as it had has left, which any member can count.

A device that is no admin, and did not ask, reports `cut off` once it has read a closing of the epochs
that the revoked device held, since the drain waits for the cut-off.
A newer admin cuts earlier revoked devices off once more when it first changes the keys, and lists them as `pending` for those seconds.
