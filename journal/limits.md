# What became of the first release's limits

`docs/design/security.md` at `2dfd085` stated 40 limits, counting each row or paragraph that says one thing.
The [agreed chain](agreed-chain.md) was to remove each, or to show that it
follows from one of the five things that [such stores make impossible](../docs/design/security.md#limits-of-cut-off-and-done):

1. Until `done`, live keys can read and destroy what they can name.
2. A request that is on its way can land after `done`.
3. A store that is restored, or is not as declared, voids what was concluded from it.
4. A stolen admin can force the kit, and can keep a device that knows no other admin.
5. Two running copies of a device are one lost device.

Four are gone, two more are gone but for a rest that follows from the five, and 32 follow from them. Two are choices.

| | the limit at `2dfd085` | now | why |
|---:|---|---|---|
| 1 | A rotation misses a joining admin, whose revocations leave that epoch behind. | gone | Joining is a record of the chain. |
| 2 | An erased enrolment hides an admin from the kit. | gone | The chain names it, and its letters carry its papers. |
| 3 | A writer reports pieces of a move as finished. | gone | Its own revocation looks again. |
| 4 | A joiner with two shares is locked out by one lost disk. | gone | Either share opens it. In exchange its `cut off` needs both stores. |
| 5 | A late commit begins an epoch that `done` did not know. | gone, and 2 | The epoch was decided before it was put. The object itself can land late. |
| 6 | A writer signs two versions under one id. | gone, and 1 | An id names its author, so it can do so only to its own. |
| 7 | Live keys delete or overwrite old objects, and hide news. | 1 | |
| 8 | They erase the record of their own revocation. | 1 | Its author puts it back. |
| 9 | They let another device of their owner's in. | 1 | It takes an admin now, and `--since` revokes it. |
| 10 | They revoke or lock out the owner's other devices. | 1 | |
| 11 | They raise and delete slow flags. | 1 | |
| 12 | A writer changes and deletes documents, and ends links. | 1 | |
| 13 | A writer adds data that the move must carry. | 1 | |
| 14 | An erased record hides what it named from the move. | 1 | |
| 15 | The archive is destroyed before any admin has read it. | 1 | |
| 16 | An unused invite is answered by the thief. | 1 | |
| 17 | Live keys copy another device's sealed shares. | 1 | |
| 18 | An admin that was offline dates an enrolment from when it heard of it. | 1 | The only other date is one that the thief signs. |
| 19 | A get is served after the cut-off. | 2 | |
| 20 | A put lands after the move has deleted its name. | 2 | |
| 21 | A device saves until it is cut off. | 2 | |
| 22 | A thief with a credential puts objects at old names. | 2 | No store can refuse a writer. |
| 23 | A restored store shows what it held until it is swept. | 3 | |
| 24 | A cut-off misses a pickup while one home is out and another has lost data. | 3 | |
| 25 | A store that is declared destroyed is taken at the user's word. | 3 | |
| 26 | A stolen admin declares history to be garbage. | 4 | |
| 27 | It revokes devices, and changes roles and stores. | 4 | It can no longer move a store or undo a revocation. |
| 28 | It deletes the grants that it issued. | 4 | |
| 29 | It revokes the admin that is revoking it. | 4 | |
| 30 | It shows a sleeper a rival history. | 4 | The sleeper now recovers without joining again. |
| 31 | It keeps a device that has never heard of the revoker. | 4 | Reports close this for any device that knows another admin. |
| 32 | It hides from a sleeping admin that it was demoted. | 4 | |
| 33 | An admin that joined after a theft has only the archive's word for dates. | 4 | |
| 34 | Two copies overwrite each other's writes. | 5 | Within S + 3 s, where it was 30 s. |
| 35 | They lose the record of an enrolment or a link. | 5 | |
| 36 | A copy compacts away a version whose replacement is lost. | 5 | |
| 37 | A copy moves content under a key that its twin hides. | 5 | |
| 38 | The kit is used on two machines at once. | 5 | |
| 39 | The kit cannot be revoked. | a choice | Whatever could revoke it could also keep its owner out. |
| 40 | A gone admin's grants and the revoked device's notice stay in the stores. | a choice | They lead to no data. Only that admin could name its grants, and the notice tells the device why it stopped. |

## Finer limits

[Security](../docs/design/security.md) and [Rarer limits](../docs/design/limits.md) have the exceptions to the promises. These details were moved from those pages.

### Thieves who erase or sign

- An erased manifest also hides the rest of its log, and so does a stolen admin's archive that leaves one out. The author and the admins put that back after the
  revocation, and the thief can destroy the content until then. A device that leaves can mend nothing, so `travel` says how many of its changes nobody is known to have read.
- `done` misses an erased save that no [tally](../docs/design/revocation.md#witnesses) has told of yet: the last second's, or the last minutes' in a large space or on strained stores.
  `sync` puts its tally before it returns, unless the stores are full. Having every save wait for one would cost a round trip.
- If a device's enrolment is erased and all its readers are gone, revocations stay at `cut off` for five minutes, and until each admin has run. That device must join again.
  If it is revoked with its sponsor, nobody can find its pickup, so a copy of its disk still shows the titles that it had. If only its sponsor's word is erased, it is revoked with the admin that let it in.
- A thief that can name another device's pickup can put its shares back after that device's `cut off`. It can also delete its [slow flag](../docs/design/revocation.md#slow-links), so that `cut off` comes 14 s early.
  Cranny says `cut off` even if it knows of such a thief, and [names it](../docs/design/revocation.md#what-cut-off-leaves-out). That is a choice.
- A thief can say that a move is finished, a store destroyed or a credential harmless. Its own revocation looks for itself, and an admin that saw stricter terms puts them back.
  Once a second thief is revoked, admins withdraw the first `done` until they have looked again. If it was an admin, every device does.
- A thief can say that a link has ended. Each of the link's [caretakers](../docs/design/links.md) then ends it. Until one has, the word of a sharer or a former admin misleads other devices.
- A demoted writer that has been off can pass new changes off as queued ones. Accepting those is a choice. What it shows only to read-only devices reaches the others once it is revoked.
- A stolen writer can sign one of its own saves again with other content. That fails for most files, whose id is a hash of the version. An empty or repacked file, and one from release 0.3.0 or earlier, has a
  random id and [can then show either content](forged-data.md#proofs). `restore` refuses that id, and the history lists both.

### A stolen admin

- It can declare history to be garbage, or small files to be in a bundle that lacks them. If it erases that record too, the freed versions stay listed for the history period and cannot be read.
- It can appoint an admin without the warden key. That admin's revocations wait or report only `done`, so use another admin or the kit.
- It can show some devices an epoch that no other admin hears of. Each device reports the epoch that it saves in, and `done` waits until that is emptied too.
- It can rotate as it is revoked, and erase its letters about that. If every admin of that time is then lost before a closing, a later admin's `done` waits for the
  devices that followed the thief. They stop and ask for the kit. The thief's commit can stay in the stores.
- It can make a [fork](../docs/design/chain.md#forks-of-the-chain) that a device reports after `done`. That looks like a restore, so admins revoke the devices that the fork put out. If one is an admin, they pause and ask instead.
  A sleeper that a fork has stopped is right again once another admin or the kit rotates.
- It can delete the grants that it issued, at any time. The kit then needs a signpost if an earlier release founded the space, or if every remaining admin came after the founder last ran.
  If they all slept through those grants, content may be out of their reach until `check --repair` runs on a device that holds it.
- It can demote an admin that is off, and erase the news. That admin's `revoke` stays `pending` for a device that has moved its pickup since. Its `cut off` misses the pickup
  if the device has left all its homes, and they took no put.
- It can lower a staleness bound. A later admin takes that back only if no store was removed with it. Otherwise `done` asks, and you should run `store check`.
- `done` misses a device that it has led to other home stores, if the old ones took no report or were declared destroyed.

### Invites and dates

- Whoever has a leaked invite can put a request over its first user's.
- `done` does not wait for an invite that the lost device made before format 3 and has not synced since, that it made after `--since` and has used, or that is a paired device's offer of a later space.
  It also misses one whose record was erased unread, if no [counterfoil](../docs/design/revocation.md#witnesses) shows it. Nor does it cover a joiner whose clock is behind, or a cancelled code of which the thief finds a copy.
- A device that is no admin revokes only its owner's devices. If the lost one has let other people in, `done` waits until an admin that is not among them runs `revoke --since` too.
- An admin that was offline dates an admission from when it heard of it, so `--since` errs towards revoking too much. One that joined after a stolen admin's `--since` has only that admin's word for the dates,
  and waits until you [look over the devices](../docs/guide/devices.md#devices-to-look-at). With no `--since` it asks only about the last 14 days.

### Late requests

- A running writer goes on deleting the name of a put that timed out, for 16 minutes. Admins then ask for every name, again after two hours, and then at eight times each last interval. `check --repair` asks at once.
- A grant whose put timed out can land after its deletion. Its key is that of an epoch that `done` has emptied.
- A device can save until it is cut off. What it was told is saved counts, and anything else that it put may stay readable with its keys.

### Stores

- With one home out, the kit waits if another has lost its disk. If that one went back to a backup instead, only you can know of an earlier recovery, so `recover` asks, and a script says `--used-before`.
  A wrong answer splits the space until the home is back. The new device then stops and asks for the kit, and every `done` waits for it.
- `recover` saves nothing until each admin is kept or revoked, since a restore may have let one in again. A script keeps them with `--yes`, or later with `devices --checked`.
  Other admins pause at their next `sync`, or within an hour, once a device that remembers the revocation has run.
- An object that a store loses is noticed only within [one pass](../docs/guide/stores.md#lost-objects), and a spoiled one only when it is read. A put that is spoiled behind the end of TLS, or on its way to a WebDAV server that serves it late, passes too.
- A wrong place, such as an empty mount point, passes for the store if it is wrong only between two looks, or if a thief has put a sign of the space there before an admin's first look.
  So does anything that answers for a removed store that takes no put, once you have run `store restored`.
- The key to a device's catalogue lies in the stores. While they are out, only a `cranny run` that already has it can answer `ls`, and `revoke` cannot tell whether an earlier revocation holds.
- **A backup that is copied on top of a store can go unnoticed by `sync` for an hour,** if it is from over eight changes of keys ago. Running `cranny revoke` again finds it at once.
- A put that lands just after all stores have gone back can lie under keys that they no longer know of. `done` leaves it, until a device that has those keys tells the admins.
- **A store can hide what it does.** A proxy can conceal that a credential is able to list, and a lifecycle rule goes unnoticed unless the store announces it. Run `cranny store check FOLDER` from a second network.

### Copies of a device

- An image of a running machine does not look until its clock jumps, and an earlier release never does. A record that one overwrites is published again by its author, or by any device that had read it.
- A new link, `travel`, `forget` and a compaction of your own latest edit wait 2S + 3 s, and read their records back. That cannot stop [a put that lands later still](resumed-images.md#what-no-read-back-can-prevent).
- A copy that holds queued edits from before its device was made read-only stops, with those unsaved.

### Browsers, mounts and cards

- A frozen tab starts no request, but a put (an upload to a store) that is under way goes on, so it [can land after `done`](../docs/design/security.md#2-a-request-that-is-on-its-way-can-land-after-done). A browser may also send any put or deletion twice.
- **A stolen card** opens no document or title. Its holder can revoke the device, along with those of the owner's that it let in, and learns its name, its folders' names and
  their stores' credentials. The holder can also copy its sealed pickup, which gives live keys if they later get the disk.
- **A thief with live keys** can make the card say anything, learn its user's network address, and delay a running admin by up to an hour. They cannot erase the request itself.
- A keeper sees who reads which old files. Other members see who is asking.
- **An ignored file can be sent** if it is copied in long before its rule, if it outlasts its rule, or if it has a temporary name that no rule covers. `status` names the first two kinds for a day.
- When `--offline-for` closes a mount, the keys are dropped, but the process is not replaced as it is by `cranny lock`.
- A link for a browser reads what was shared until it expires. With `--with-key` it can do all that any link can.

### What stays in the stores

Some objects outlast `done`: devices' reports, tallies, waymarks and seat marks, guideposts, release 0.3.0's attestations, a departed admin's grants and letters, and the revoked device's notice.
So do a lost keeper's markers and answers, and the last ask that each device made of it. None leads to any data.
