# The vault

## The problem

`done` moved every blob, so it grew with the space: 233 to 1,128 s at 100 GB, and by extrapolation 39
minutes to 22 hours and $20 to $470 at 5 TB. Faster transfers cannot mend that. A get leaves no trace
and cannot be refused, so a thief can work out the name and key of every blob that the device could
fetch unaided, and keep them in 31 MB. Each of those must lose its name before `done`. The only way out
is for old content to be beyond most devices' unaided reach.

| option | why not |
|---|---|
| A small key object for each document, moved in its place | The thief follows the indirection first. It stops only the stock client. |
| Keys by folder | A thief follows every folder. Separate spaces already give this where people may read different things. |
| Move a fraction of each blob | The thief fetches that fraction in advance. Requests still grow with the space. |
| Believe what a device says that it holds, or that it has locked itself | The thief signs with the same key. |
| Cancel a store credential | Cranny cannot test it for every provider, and a device learns others' credentials. It stays an extra. |
| **Lenders, loans and receipts** | Chosen. Old content needs a lender online, so it is off unless an admin turns it on. |

[docs/design/protocol.md](../docs/design/vault.md) has the design, and
[docs/guide/large-spaces.md](../docs/guide/large-spaces.md) the measurements.

## What the first design had, and what replaced it

The first design was on paper, and older than the agreed chain.

| first design | built | why |
|---|---|---|
| A random vault key, wrapped to each lender and the kit, with an `Entrusted` record | The key derives from the kit, which `lender on` needs anyway | No wraps. The kit recovers any vault, and a stolen admin has nothing to ask for. |
| A `Bar` in the ledger, a ledger lease and a wait of 2S + E | A loan is recorded like a save: under the epoch lease, after a report | The bar guarded against a lender on a rival epoch. Reports and the drain now do that for every write. |
| `Placing` and `Gone` in the ledger | `Shelving` in the ordinary log | Which epoch a blob lies in tells nobody its name. Logs already survive erasure by forwarding, so a stolen lender's erased ledger no longer means trying every epoch for every blob. |
| A secret proof for each blob, in the ledger | A public hash of the receipt, beside `Vaulted` | A new lender needs no ledger to check receipts. |
| Asks in the asker's log | One overwritten object for each pair | A log entry rings the bell for 2,000 devices, and first waits out S after a start. |
| Losing a lender moves the vault to a new key | It empties the vault, as `lender off` does | One routine for both. The price is a second copy later, if a vault is wanted again. |
| `Job.vaulted`, so that helpers agree on what is vaulted | They need not agree | One that has not heard carries the blob, which is safe. What matters is that later moves look for that copy: see below. |
| A daily limit, a window for the whole space, only lenders compacting, pinned ledger stores, `--not-stolen` | Left out | `done` rests on none of them. docs/design/security.md says what a stolen admin can therefore do. |

## Who deletes the common copy

Three ways were weighed.

1. **The lender, with a read-back.** A writer's last copy or another device's repair can land after
   that, and no later move would look for it. It needs a drain, so it needs a rotation anyway.
2. **Every rotation moves,** since the common tier is small. It is not small while 5 TB are first
   vaulted, and each rotation that archives the logs would move them.
3. **The next move,** as for a freed blob, with a rotation that asks for one. Restored stores, hearsay
   and read-backs then need no new code. Chosen.

## Holes found on the way

- **A helper that sleeps through the end of its job** puts its blob in the newest epoch, whichever that
  is. If the upload was vaulted meanwhile, no move looks there. Reading the news before each put leaves
  a window of one drain. So a lender says `Vaulted` only in an epoch whose terms show every move
  finished, and the helper learns of its job's end from the very lease that it needs. That costs one more
  rotation after each sweep.
- **A `Vaulted` that a closing missed** is not honoured by that job, which carries the upload on.
  Whoever forwards the manifest adds `Copied`, which makes the upload common again.
- **A fork** may have had a move of its own. After a reset every earlier `Vaulted` stops excusing later
  epochs, until it is said again.
- **A second lender's thief can erase its appointment,** letters and all, before anyone has read it. So
  it keeps the key only once every other lender has spoken in an epoch that names it.
- **A lender that has said `Emptied` and is lost a year later** cannot be told from a thief who said so
  yesterday. Its `done` needs another lender, or the kit. Publishing the key of an emptied vault would
  let any admin check, and would hand a restored store's contents to every later thief.
- **The usual clean-up of late puts** deletes a name once its epoch is emptied. A vault's places outlive
  their epochs, so they have their own put, which waits for every piece.
- **Receipts were the same in every vault,** so a stolen lender's store of them would have served a
  second thief in the next. They are bound to the vault.

## What the sweeps found

The simulator's thief found these once its runs had lenders. None lost content.

| what went wrong | the fix |
|---|---|
| A lost lender's `done` left its ledger and markers readable. They hold no content, but say who borrowed what. | Markers are named by the lender's own key. Emptying a vault deletes its ledgers. |
| A retired store that was restored kept an emptied vault's objects. | The sweep of restored stores covers the vault's too. |
| A `lender on` cut short left a lender without a key. | Running it again finishes the appointment. |
| Two lenders each waited for the other's ledger to end. | A lender ends its own ledger before it waits. |
| Cancelled or lost downloads filled a borrower's window for ten minutes. | They leave it after one. |
| Lost blobs can have no receipt, so reading a lost file filled the window and caused a rotation each minute. | They take no room once a recall has found them gone. |
| A lender found a ledger that another had just deleted, and said `Emptied` without waiting out S. | It always reads a deletion back. |
| A demoted lender's ledger was lost, and `done` waited for it for ever. | The recall closes the vault, so everything moves. |
| A device that began a ledger and was never appointed left its first entry behind. | Every device's first entry is deleted with the ledgers. |
| A space that never rested was never swept. | The sweep no longer waits for rest. |
| Renewing a link to vaulted content held up sync while no lender answered. | Sync no longer waits for it. |

The former lender's ledger is taken for lost also when most home stores are new, though a lender that stayed may have
read all of it. A record of that would save the move. It must not outlive a second appointment, so it was left out.

## Restored stores

Only a lender can sweep a vault's places, and any admin may be the one that finds a store restored. It needs a lender's
evidence from after that, with no new kind of record.

| option | why not |
|---|---|
| Leave the emptied epoch's marker for a lender to delete | The thief can delete it, and a restore during a move leaves none. |
| Ask a lender, as for a loan | The last lender of an emptied vault would have to read the knock every second for ever. |
| **Count only words of later epochs** | Chosen. A lender looks at its markers before each word already, and words are signed. |

A member cannot begin an epoch. So a lender raises its markers as it finishes each recall, which makes every backup with a
sign of an emptied epoch show to the lender too, and every admin begins an epoch after a sweep.

Still open: a loan that two copies of one lender record at one position within S. Reading each entry back would add S to
every loan. Closing the vault at each fork of a lender's log would move everything after many a restored disk.

## Finer rules of the vault

[The design](../docs/design/vault.md) has the main path. These details were moved from that page.

| object | name derives from | put | deleted |
|---|---|---|---|
| vaulted blob | vault key, epoch, blob | once in each epoch, on that epoch's stores | by a recall, by emptying, or once it is freed |
| ledger entry | vault key, keeper, position | once, on the home stores | when its store stops being a home, or the vault is emptied |
| ask | borrower and keeper's pair secret | overwritten | never |
| answer | the same; wrapped to the borrower | overwritten | when its borrower is revoked |
| knock | epoch key | overwritten; only a hint | after its epoch is closed |

### Keepers

A vault's key derives from the kit's secret. Each epoch's terms repeat every *deed*: the kit's appointment of an
admin as a keeper, a keeper's resignation, and a keeper's closing of the vault. A further keeper keeps the key only
once the others have spoken in an epoch that names it, so that its thief cannot erase its appointment.
The others count on it from its first word after that. One that is appointed and has no key resigns by itself.

`lender on` also takes on every emptied vault, so that the loss of its former keeper needs no kit.

An admin drops a deed that the chain has overtaken: an appointment to a new vault once one is open, and a resignation,
like a demotion, once no other keeper would stay. A keeper resigns only after another has answered its ask, and it has put back what the homes lack of its ledger. Of two open
vaults with different keepers, as a fork can leave, the younger is closed.

A vault is *open* until it is closed, or until any device that was ever appointed to it is revoked. The rules are pure
code, in `crates/protocol/src/vault.rs`. Keepers' statements keep their signatures in the archive.

### Vaulting

1. Take the finished uploads that a version has named for long enough, and a bundle once that holds for each member. The archive stays common.
   So do small uploads, until they are [bundled](../docs/design/compaction.md#bundles), once the vault has 500. A `sync` on a keeper takes them all.
2. Publish `Shelving`, which says that these blobs may lie at this epoch's places.
3. Rebuild or fetch each blob, check its hash, and put every piece under an epoch lease.
4. Publish `Vaulted`, with a hash of each blob's receipt, in an epoch whose terms show every move finished.

The next move deletes the common names and carries nothing, and later moves pass the upload over. It first waits up to
20 s + 3S for a keeper's word from after its closing, and without one makes the upload common again (I6). A helper whose
lease shows its job finished puts nothing more. An upload is common again once a `Copied` names a later epoch, and
whoever carries a `Vaulted` into another epoch adds one. After a reset, and once the vault is no longer open, moves
delete its common names again.

The keeper asks for a *routine move*, by a rotation, once one of these holds of the vaulted uploads that still have common names. No time brings one on.

- Their bundles have over 16,000 members, or over four for each blob that the move would carry once the last bundle is vaulted. `done` would ask for those names.
- They are 256 MiB, and no less than the move would carry.
- They are 20,000 blobs, or half of all that is vaulted.

If the stores refuse a batch for want of room, the keeper goes on in steps of half of what has fitted, with a move after each. A larger upload stays common
until the next try, which comes after 15 minutes to a day. It first deletes the batch's places on the stores that answer, and rotates. A keeper that vaults a blob which
an unfinished try has put in an earlier epoch deletes that place once the epoch is closed.

If only one store refuses, the keeper takes back its pieces there of all that still has common names, asks for the move, and puts them again after it.

Each of several keepers vaults only in an epoch that it has issued, so the newest epoch's issuer goes first. It deletes only that one's places. It deletes none until every other has promised the same in a remark, which release 0.3.0 does not.

### Loans

1. The borrower puts an *ask* for one keeper, and adds itself to the *knock*, which keepers read every second, and ten times a second while anyone borrows.
2. The keeper checks that the borrower is in, and that its owner has under 256 MiB and 4,096 blobs on loan without a
   receipt. It records the loans in its *ledger*, in one entry for all the asks that have come meanwhile.
3. If a quorum acknowledged that within an epoch lease, after a report, it puts the *answer*: each blob's
   places, with keys that open nothing else. So a loan is made as a write is saved (I4, I5).
4. The borrower fetches the blobs and forgets the places. Its next ask holds a *receipt* for each, which is a keyed
   hash of the plain bytes.

A borrower gives each keeper 2S + 9 s, from its ask or from the last change of keys. Other keepers read on in a ledger once it has grown by 64 entries. A keeper rotates if loans that are over a minute old fill a window.
Blobs that its recall finds nowhere take no room in a window after that.
After a start a keeper waits S, reads its ledger to the end and adds an empty
entry. A ledger's first entry is empty too, and a store that is refilled gets it last.

### Recall

After each closing, every keeper does this. Those that have something to move go 10 s apart.

1. Read every ledger on every home store. If too few have another keeper's first entry for one to have each,
   refill them with this keeper's own, say so, and wait for the other to do the same. If that device lends no
   more, close the vault after a minute: nobody can tell what it lent. Changing most of the home stores at once has
   the same effect.
2. For each loan without a receipt to a device that is out: publish `Shelving`, put the blob in the newest epoch,
   delete the places that were lent, raise the counts, wait S, and read that back.
3. Delete the answers to those devices in the same way, and publish `Recalled(Done)`.
4. Once the common move is over, do the same for their other loans, for loans with no receipt after a minute, and for blobs on stores that the
   space has left. Publish `Recalled(Moved)`.

`done` also needs step 3, and `moved` step 4, from a keeper that stayed in for longer than the revoked device (I8). Restored stores can forget a loan,
so both also wait for that word from each keeper that could have lent to it, unless an admin does without that one by name.

A keeper looks at its [counts](../docs/design/repair.md#stores-that-go-back) before each word, and raises them every five minutes, or every S + 2 s while the knock calls another keeper.
A raise could hide a restore just before its put, so the keeper first puts the time under a second name, and reads that back afterwards. The raise of step 2 goes without. A store whose count is gone, old
or new to it has every place that was given up deleted from it again. One that has lost its count also has the other
ledgers' first entries deleted, and is refilled, first with the blobs whose common names are yet to go. Any other device
that finds a store restored counts only the words of later epochs, and an admin begins one, on a remark if that device is none. A keeper repairs
a place only under the lease of an epoch whose recall it has finished. It deletes the places of freed blobs.

A keeper's put can land after a recall has deleted its place. So a keeper asks for every place that was given up whenever it asks for all of an emptied epoch's names:
16 minutes after the move, and then at ever longer intervals. A store that serves one is treated as restored.

### Garbage

A stolen admin cannot name a vault's places, so a keeper checks each `Freed` and `Bundle` before it deletes one.

- It *spares* a blob that is still stored, if a kept version needs it, or one that was dropped within the keeper's own history period. It does the same for a
  member that it cannot read from its bundle. It takes that word out of its own records until it no longer has cause.
- After an admin's revocation, and at `check --repair`, it lists those dropped versions again, and repacks the live files whose blobs it has spared.

### Emptying

Once the epochs in which a vault was open are closed, a keeper publishes `Copied` for each of its uploads, puts the
blobs as common ones, deletes every place and ledger, and reads that back. It then publishes `Recalled(Emptied)`. It needs no
ledger for this. It says so again after each closing, and empties any upload that it hears of later. `done` for a device that was ever a keeper needs that word from one that outlasts it, which the kit
can always appoint.

Up to four batches are emptied at once. On a fast line the keeper takes up to 768 MiB more memory for that, and 4 GiB more for its [escrow](../docs/design/deletion.md).

If the stores refuse a copy, an emptying or a recall deletes the old places of the blobs that it has copied, and goes on with the rest.

| attack | what happens |
|---|---|
| Ask for everything, and fetch it later. | It gets 256 MiB, which moves before `done`. More needs receipts, and so the bytes. |
| Forge a receipt. | The catalogue holds only a hash of each. One from another stolen device counts, as does one from a blob with the same bytes, but the thief has those bytes already. |
| Fill its owner's window. | That person's other devices wait a minute or two each time, until the revocation. |
| Say that vaulted uploads have common copies or, as an admin, let many people in to borrow. | `done` takes longer. |
| As an admin, revoke every keeper. | Old content waits for the kit. |
| As an admin, declare vaulted content garbage. | Keepers [spare it](../docs/design/vault.md#garbage), and save the present files again after the revocation. Run `cranny undo` on a keeper for the others. |

A loan's record can be lost unnoticed if two homes go back to before another keeper last raised its counts, which a thief can keep to every five minutes.
