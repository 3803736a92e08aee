# Format 4, entered unasked

## The problem

Release 0.3.0 can delete a file's last copy, lets a stolen admin have the vault emptied, and says `done` after a sample. It writes
format 3, as its successor did, so nothing stopped it, and every fix had to hold beside a program that lacked it. A space of format 2
stayed there until somebody ran `upgrade`, and lacked seven protections meanwhile.

## Options

| question | option | outcome |
|---|---|---|
| who raises the format | an admin's user, as before | A warning in the changelog does not prevent a loss. |
| | **the first updated admin, unasked** | Colleagues who have not updated stop, say why, and keep their changes. |
| an updated member until then | it queues its writes | Tried for format 1, and failed: see [that upgrade](upgrade.md). |
| | **it saves and cuts off in the older format** | The writers of formats 2 and 3 that a member needs stay. |
| when an admin rotates for it | whenever the format is old | On full stores the ballot fails, and `sync` waits for it until its time runs out. A record that is decided and cannot be published also stops saves. |
| | **after a trial put of 32 KiB and 2 KiB for each device, and not before its own requests to revoke are stated** | A revocation needs a rotation anyway, and every rotation raises the format. |
| how tests get an older space | a founding in an older format, and a call that raises it | The call would be a path that no user takes. |
| | **`Env::newest_format`** | A simulated device is updated by a restart, as a real one is. |

Older programs needed no change: each takes a grant of an unknown format for one whose only home is `upgrade-cranny`.

## Checks

`updated-admin-raises-the-format-unasked` runs four earlier programs through the upgrade, and
`upgrade-waits-for-room-and-for-a-cut-off` does so on full stores.

Eight cases went. Six repeated a case of the newest format with an updated admin in format 2, and two had an old admin or member at work
beside an updated admin. Neither can happen any more.

## What is left

- The writers of format 2 stay (`state/wrapped.rs`, `upgrade/note_paths.rs`, `Used`, `unfollowed`, `stored_in`), with most tests of the format. A review had listed them for deletion, on the plan that a member
  queues its writes until an admin is updated. Here it saves instead, and so does an admin on stores too full for the rotation. So they serve the updated program in an older space. That is by reading: none was taken out to see what fails.
- A home's version [was raised later](second-reading-of-late-fixes.md#going-back-to-an-earlier-program), so that 0.3.0 refuses it in plain words.

## Freezing it

| what | frozen in |
|---|---|
| the story of the earlier fixtures, with a card and links | `v4`, written through the library |
| a keeper, vaulted bundles and shards, a spool, an office, and a finished and an unread order | `v4-kept`, written by the real program |
| grants, commits, invites, news, card records, remarks and an organisation's mail | `crates/format/tests/vectors/4` |
| the three remarks that are private to the engine | a test beside each |

A fixture of format 4 records when it was written, and its tests' clock begins a day later. The earlier ones run on today's date. All passed with that set to 2020 and to 2040.
Five planted changes, to two names, a remark's number, a format's mark and a version's id, each failed a vector.

The first tests of `v4-kept` failed three times in 16 copies, on a machine loaded to ten times its cores: a directory store gave "no answer in time" during a revocation.
A slow disk was the guess, and was wrong, since one of those was in memory. It was not traced. Those tests now repeat what fails for the moment, as a command does.

Some records have no vector, and only a fixture holds them or nothing does: the engine's private remarks from format 3, the bodies of waymarks, counterfoils and guideposts,
an admin's notes on orders, the operator's ledger, and a pairing's reply with a code.

Five earlier programs were tried on the command line: 2dfd085, 7115df5, f2c801d8, 1c8888ea and eeab0ac9. Each one's space, homes, link and kit opened, and so did the cards of the last two.
In format 4 each one's `sync` exited 75 and said `NOT SAVED YET`, and the change arrived after the update. Each refused an updated home and a new invite in plain words.
Their `sync` is less clear. It names the store `upgrade-cranny:this-space-needs-a-newer-version`, and then advises checking the connection.

## Rarer stored objects

[The design page](../docs/design/objects.md) gives the normal path, and leaves these out. They describe format 4.

| object | name derives from | put | deleted |
|---|---|---|---|
| forward | ticket | when a pickup moves | for a passphrase, or when its device leaves; it holds no share |
| bid, taken turn | the device's own key, ticket, turn | before a pickup moves; overwritten | never |
| waymark, stile | ticket, a secret of their readers', turn | before a moved pickup's shares; only a stile is overwritten | never |
| parity, and its key | the lost share's name; ticket | by a [repair](../docs/design/repair.md) | as the share; the key, which opens nothing else, never |
| testimony | ticket | by a device whose [later pickup is lost](../docs/design/chain.md#forks-of-the-chain); overwritten | never |
| preface | a random secret, in welcomes | by a sponsor | with the last of their invites |
| [hold](../docs/design/revocation.md#holds), and the grant behind it | the same | during a ballot; after it | as the grant |
| joiner's logins | invite | by a joiner that has its own, before its request | after use or expiry |
| seat mark | the device's own key | by a disk that may be a copy; overwritten | never |
| sweep token | the device's own key, epoch | on a home, while it is [swept](../docs/design/deletion.md#escrow) | when the sweep ends |
| download trial | the device's own key, a blob's name | before [remains](../docs/design/deletion.md#remains) are deleted | at once |
| store count, under two names | the admin's own key | on every store in use, or that its vault has used; [raised](../docs/design/repair.md#stores-that-go-back) | never |
| report | device and admin's pair secret | before the device first puts in an epoch, and once it learns of that admin; overwritten | never |
| tally | writer and admin's or kit's pair secret | after saves, in the background; overwritten | never |
| counterfoil | a one-way chain, whose start only its reader keeps | by an admin that makes an invite, for each other admin | never |
| guidepost | a one-way chain, whose start only the kit can derive | by the founder, when there is a new admin | never |
| demotion | device and former admin's pair secret; the commit, wrapped to that admin | with a report, by a device that finds no admin left | never |
| lack | two admins' pair secret, their order, the closing if it is about one | by an admin that finds a closing's pages or some papers gone; overwritten | never |
| commit | epoch key | after the grants, and again with a `Close` | when the epoch is emptied |
| full commit | epoch key | before a commit that is abridged | with the commit |
| spare closing | epoch key | after each closing's log entry; overwritten | after its epoch is closed |
| slow flag | ticket, or epoch key | by a device on a slow link | after its pickup has moved, or its epoch is closed |
| bells, boards, bulletins, round-ups, volumes | epoch key | overwritten; only hints. In a crowd some also lie on [mirrors](../docs/design/news.md) | after their epoch is closed |
| departure flag | ticket | by a device that is about to leave, which then waits S and looks for the flags of those that it counts on; overwritten with a *farewell* where it has seen the right place, before its last shares go | if it stays |
| keepsake | content key, store | by an admin that knows the place: with a new store's first marker, at its first look, and before a removed store's markers go | never |

## Finer rules of upgrades

[The design page](../docs/design/upgrading.md) gives the normal path, and leaves these out. They describe format 4.

The record that begins a format names it among what
lasts, so the chain tells of every epoch whether it began in format 3 or 4.

In format 2 an updated member puts its notes on stores in `Holds`
facts under paths that no folder has, and puts a bond in place of the file's time. A feature that needs more is refused.

Some remarks go there *wrapped*: cut into notes on a store that no space has, which older programs archive and never show. They tell of
a full look, a restore and its sweep, a gap, an admin's qualms, its stepping down, a store's place, and a used or cancelled invite.
Older programs check no role for them, so a reader takes the manifest, and leaves out a remark that is beyond its author's role. From an archive
it counts one if its author has ever had the role. No archive keeps a signature for them, so signed remarks wait for the upgrade. [These protections](../docs/design/security.md#other-gaps) wait with them.

A home that this program has opened has the version byte 2 in its device file. A program that knows only version 1 refuses it, and changes nothing.

A device that has slept follows the grants of format 1 to their end, and then looks for each admin's first
grant of the chain. If a device has never heard of the upgrading admin, no sign can stop it, so the upgrade
waits for another admin or the kit.

Signs go to every home store before an epoch of format 1 is closed, and a repair by an admin of that time
puts them back. A thief with the keys of the admin that put them can erase them. An older program then
calls writes saved that arrive only once it is upgraded.

No record says who may sign an `Upgrade`. So a kit that finds two, or one by an admin that format 1 had
revoked, asks for a later signpost. A device that knows one takes another for a [fork](../docs/design/chain.md#forks-of-the-chain) if an admin
of the first has signed it, as after a restore, and otherwise for a forgery. A sleeper that finds two saves nothing until a reset
covers both, or it joins again.
