# A trial of the card and the page

A language model that had written neither made this trial. No person took part. It ran debug builds on loopback, with `cranny serve`, `cranny-lab store`,
MinIO and Chromium. A card's `cut off` was judged by the device's own `sync`, and by `cranny-lab crack` on each earlier copy of its home.

## Cards

There were 29 stories: stores that were added, removed, restored, wiped, full or down; a new credential or passphrase; journeys, returns and an admin's revocation; a join and a
new passphrase during the card's use; a home from before the card; check-ins across a holder's kill, lock and outage; `invite --member`; and codes that were mistyped or wrapped by mail.
The card alone never opened a pickup or a title.

| found | cause | now |
|---|---|---|
| **A false `cut off`.** After `passphrase`, two of three homes went back to a backup, and a copy of the disk from before opened the space. | The sheet left retired pickups out, and the third home's share of the new one satisfied the card. An admin's cut-off held in the same story. | The sheet names the pickups that an admin would destroy. |
| **`card new` printed a credential that could list.** | The store had begun to list after its probe, which the default stores went by. | It tries them first. |
| **`status` said that a card worked after its store was wiped.** | It looked only for the latest receipt, and the next record put a new one. | Each record first looks for the receipt before it, and a miss is kept until that shows. Waiting S instead would cost `card new` that much for each space. |
| Nothing warned that a card's store had been removed, until it was off. | | The device's `status` asks for a new card. |
| A slow `card use` said "Destroying this device's keys" on the holder's computer. | It shared `travel`'s words. | It has its own. |
| **`travel --offline` ended the card,** while the disk still opened the space. A use then destroyed the keys, and said `pending`. | The last space took the card with it, however it was left. | The card stays until no space is left with its keys in the stores. |
| **A record carried a credential that had begun to list.** | Sheets and trails went by the last probe. | Each credential that is not printed on the card is tried first. One that fails is left out, `status` says so if that uncovers the space, and each `sync` tries it again. |
| A locked holder did not say that it had stopped watching. | | `lock` counts the cards whose check-ins it stops watching. |

The first version of the look for a receipt let a device fetch one after its cut-off, which the simulator caught. An open space now adds records under its read lease.

A card that outlasts an offline journey keeps its stores' addresses and credentials on the disk, and `travel` says so. Dropping those without cancelling the card
would leave a cleaner disk. But she could no longer check in, and once she had joined again the card would say `cut off` of her old entry alone.

A locked device cannot read which cards it holds, and a marker beside its file would tell a thief whose device is worth opening. So `status`, the page and a `run` that
starts locked say of every locked device that it watches no check-ins. A lock for a sleep gives no count.

Left as they are:

- A use on full stores leaves no notice, so a second use says `pending` until an admin has revoked.
- A store that does not answer a trial goes by its last one, since an outage of one home must not keep a card behind. A record that is already out cannot be taken back.
- A secret that also opens some other store is not noticed.

## The page

Its state matched `cranny status` with the store down, an edit queued, a cold start, a missing folder and conflicts. Fourteen odd file names went through preview, freeing,
fetching and restoring, and three through a conflict. A lock left no name or text in the page. Six wrong hosts, six wrong origins and three wrong proofs of the token were refused.

| found | now |
|---|---|
| **A dialog that showed 30 held deletions confirmed 60,** since more had come while it was open. | The answer carries the counts that were shown, and the service refuses it if they differ. Equal counts of other files would still pass. |
| A store's new key was lost once, with "the space was closed while this ran". `cranny run` closed the session that `store login` had just opened, in place of its own. | It closes only its own. |
| Comparing a file with a folder of its name said that a version was not kept. | It says that the path is a folder, or gone. |
| The list of devices to cut off kept an outage's error after the store was back. | It asks again. |

## The checker, and four dense seeds

f57d2074 has the checker take a pickup's record to be the announcement before its shares. That is the engine's order. It excuses a pickup whose own
announcement was hidden, which [the limits](../docs/design/security.md#limits-of-cut-off-and-done) allow, and no longer one of which only a later announcement was. It is not
a pure tightening, then, but it grants no excuse beyond those limits.

The seeds are of a build from before that commit, and later changes have redrawn them. Each was replayed on that build with the checker's change added, and ran alike up to its failure.

| seed | what happened | verdict |
|---|---|---|
| `thief` 8800106 | The thief overwrote the announcement of a moved pickup, which the recovering admin then did not know of. | The disk does open, by the first limit. It now passes as `ErasedRecord`. |
| `both` 8800040 | Two running copies wrote one position of a log, one of them an announcement. | The disk does open, by the limit on copies. It now passes as `TwinOverwrote`. |
| `clones` 8800118 | The kit waited for a home that was gone for good. `recover` asks about that, and the simulated user never answers. | It passes once the user does. Why the other two homes were not enough was not traced, so the simulator is unchanged. |
| `thief` 8800104 | A sleeper woke to a closing with a page that a thief had erased. Proving a blob lost takes S for each epoch, here 24.9 s. It then began on another damaged closing, although a whole one was there. | **The product is late,** and says so. Not mended: a reader should try a closing that shares no lost page first. |
