# Cards

A reporter whose laptop is taken, and whose desktop is off, could cut it off only with a recovery kit. That reads everything for ever, and covers one
space. A card has to do less and reach further: every space of one device, later ones too, and no read key. [The protocol](../docs/design/cards.md) has the result.

## Following a pickup that moves

Printed names go stale, because a pickup moves whenever a share is lost, the homes change or an admin is revoked, and the old shares stay for backups.
A card that deleted only those would say `cut off` falsely.

| option | a move needs | if the card's store loses a record | a backup from before the card |
|---|---|---|---|
| A record on the card's stores, then S, then a look for the card's notice. The card checks for a forward. | the card's stores | `pending`, unless the move left no forward, as for a passphrase, or left it on a store that is out | must be destroyed by `card new` |
| A trail beside the old pickup, before the wait of S that a move has anyway | only its own homes | the card follows the trail | finds the card in its own log, and lays the trail too |
| Derive every future ticket from the card | nothing | nothing is lost | cannot, and nor can a second card |

The first was the plan, and was not built. By default a card's stores are some space's homes. Removing one of those, or replacing its credential, would have
stopped the moves of all the device's other spaces, and a pickup that cannot leave a removed store is lost with it. `card new` would also have made every backup of the home
worthless. The trail costs a put on each old home for each move. Only a first pickup waits for the card's stores, since nothing else leads to it.

A trail that each attempt overwrites would let the late put of a failed attempt hide the real one. So its name includes the new pickup's number, and a mover puts
one for every number since its own. No name ever leads to two pickups, and there is no gap.

`crates/model/src/card.rs` checks a join and two moves against one card, in 13,232 states. Each of its eight steps breaks a promise when it is left out. A ninth guess was wrong: the shares
need not be put before the card is told of them, since the device's last look stops it either way. Letting every put choose its pair of stores made 9.1 million states, which
symmetry makes needless.

## The log

Records are named by a hash chain of which the device keeps only the next link, so that a thief cannot erase the way to the admins. The first records are put before any link reaches the disk.
That leaves the device unable to see a loss, so a *receipt* under a name that it can derive goes with each record. The card uses the same to notice a lost end.

## What a card may say through an admin

A plea becomes an admin's request, which can reach anyone and also says who stays. Two things had to be confined.

- A founder's card with an early `--since` would have emptied the space. The moment is passed on only if it reaches none but the owner's devices, and no admin.
- A thief can let an accomplice in, make a card of its own, and use that with `--since now`. The first version then counted the question as settled: an admin's later `revoke`
  asked nothing, and the owner's was not held up by other people's devices. Now only a person's word settles it for a device that has a card.

The first version also stopped listening for a card once its device was revoked. A second admin then never heard the plea, and said `done` while the first still waited for a person.

## An invite for an existing member

A member's id is the hash of a key that opens her devices' tickets, and `travel` destroys her last copy.

| option | cost |
|---|---|
| Leave each member's key with the admins | A demoted admin would open all later tickets, which the change of the warden key exists to prevent. |
| Leave it only at `travel` | The same for travellers, and nothing for someone who left offline or lost her disk. |
| Keep the id, and draw a new key | Her old and new devices can ask to revoke each other, but an admin must do the cut-off. |

The third was built. An admin has just let her in, so one is at hand.

## Not built

The card does not finish a cut-off whose device has an earlier entry on stores that are gone: it stays `pending` there, and `card check` says so. `store remove` does not name the cards that are kept on that store: only each device's `status` does. See also [the trial](trial-of-cards-and-page.md).

## Finer rules

[The design page](../docs/design/cards.md) gives the normal path, and leaves these out. They describe format 4.

| object | name derives from | put |
|---|---|---|
| record: mostly a space's *sheet*, with the tickets that a cut-off must destroy, their stores and the admins | its link | by the device, on the card's stores, when any of that changes; a retry sends the same bytes |
| receipt | a secret that both keep, position | after each record, so that both can see a lost end |
| bookmark: the position of the last record | that secret | by the device, on each space's homes unless those all keep the log; overwritten |
| card's notice | that secret | by the card, first |
| check-in | that secret, Argon2id of the words | by the holder and then the traveller; a count that rises with the clock |
| trail: a later pickup's ticket, or nothing for a cancelled card | device and card's pair secret, the old ticket, the new one's number | by a mover, on the old homes, before its wait of S |
| plea: the device and `since`, signed by the card | card and admin's pair secret; one for the kit | by the card, on the homes of every sheet |
| the plea's copy for later admins | the content key, the device | with the pleas |
| alarm: another copy, and only a hint | the content key | after the pleas; overwritten |
| caveat: this place was found empty | the content key, the store | before a share is put there; deleted once an admin accepts the place |
| succession: the device may have started anew | the content key, the card | by a later entry of the same member, folder or home directory, on the present and former homes; deleted if the card's own entry runs again |

No other is deleted. A device announces its card, and its cancellation, in signed [remarks](../docs/design/documents.md#remarks), so its backups lay trails too. Before a first pickup's anchor reaches the disk, it puts
a sheet, waits S and looks for the card's notice. After a cancellation it moves its pickup.

| other record | says |
|---|---|
| left | The device has destroyed the pickups of its latest entry in a space, or has given up entering one. |
| unreached, reached | The device or a backup may have keys that no sheet names, in a space that a 16-bit trace stands for; or no longer. |
| fork | After a new passphrase the device goes on in a new chain, whose first link is the pair secret of the card and a discarded key. A restored backup goes on in the old chain, and the card reads both. |
| cancelled | Nothing follows. A restored disk that finds it, or finds the remark, tells the card nothing more. |

The sheet of a first pickup has only credentials that the card holds already, since the space's other stores are not known yet. A later sheet of that space supplies the rest.

A device looks for its last receipt at each `sync`, and each minute while it runs. If that is lost, it puts every receipt again, and then its sheets. The card then sees the gap.

The card reads each chain until eight names in a row are absent and no receipt follows.

It says `cut off` only if the log has no gap, a pickup with no trail had shares or a notice, the last that was announced has no forward,
enough homes showed a share, a notice or its first record and no caveat, there is no succession, nothing there is unreached, and the latest sheet is not a joiner's. An entry that has left needs no answer from its stores.

An admin reads the alarm every 20 s while any other device has a card. It reads the pleas at its start, at each `sync`, hourly and after a new alarm, for a device's 64 oldest standing cards and its 64 oldest
ended ones. A card ends when it is cancelled, or its entry leaves or is revoked, and lapses 14 days later. An admin says so in a remark, which later admins take unless the device could have let its author in.
A plea becomes its own request to revoke. It passes `since` on only if that takes along none but the owner's devices, and no admin. Otherwise those are
undecided, as is any other that the device let in within 14 days, until a person at any admin says who stays.
If no other admin has counted a cancelled card's 14 days, a new admin counts them again.
