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
