# Telling a store from another place

**Problem.** A wiped store, an empty mount point and another account's drive answer alike: every put is taken, and every deletion confirmed. The first should be
refilled. On the others, a revocation deletes nothing.

| option | why not |
|---|---|
| refuse a directory that is a mount point | It misses `serve`, WebDAV and rclone, and refuses containers' volumes. |
| treat every empty store as out | A wiped home would not be refilled, and a thief who erases markers would stop the move. |
| require any object of the space | Writers and readers put logs, shares and blobs wherever their URL leads, within seconds. |
| require a marker | A refill or a change of keys puts one in the wrong place. |

**Chosen.** Markers and an admin's count are the only signs, since only admins put them, and each put follows a look. A place with no sign, in two looks S apart, is
*suspected* before it is given one. The suspicion is a remark that names the epochs then alive. It changes only the verdict, so the refill, the new keys and the move go on,
and revocations that were done before stay done. The admin also puts a tag there, under a random name. A sign without the tag means that the old contents are back: they are
swept as a backup is, and the suspicion ends. Otherwise it ends with `store restored` or `store destroyed`.

A thief can erase markers, but cannot name a count. An admin with no count yet suspects nothing if most homes lack the marker, since its lease shows that some of those are right.

**The exception.** A store for content only, reached by each device in its own way, can hold the only copies, so a save in the wrong place is lost. There a missing sign stops
puts and deletions, and so the refill too. Letting repairs through was considered: the refill could never end, and would ask for every blob every 10 s.

**Wrong guesses.** I took a store that misses its first marker for too rare to matter. A drawn story met one at once: a second admin suspected it, and `done` waited. The admin that
brought the store in now says so in a remark, which holds until any admin says that the marker is there. A card first put its notice on all homes, and counted a notice as proof of the place. Its second attempt then believed the empty mount point.

**Not covered.** A place that is wrong only between two looks. A store that misses its first marker, if the admin that added it never runs again: that needs `store restored`. An admin of an earlier release, which refills without telling. A thief who erases most homes' markers while a new admin
has the wrong place for another store.

## Every claim of a deletion

At first only a revocation asked. `require_own_contents` now does for links and for a device's own pickups: the place shows a sign and no tag, and no admin suspects it.
It records no suspicion, since a device that is no admin could never end one.

A card can read none of that. So a blank place is given a *caveat* before any share, under a name from the content key, and an admin deletes that once the place is accepted.

| one public sign for everything | why not |
|---|---|
| unsigned | A thief keeps the content key, and could hold `done` back for ever, or erase it and end a suspicion. |
| signed | It would lapse with its admin, or else a stolen admin could do the same. |

So `done` goes by secret tags, and only a card believes the caveat. A thief with live keys can make a card say anything in any case.

In format 2 `done` believes it too: a delay that `upgrade` ends is better than a false `done`.

**Not covered.** A card's earlier pickups on former homes, from which the device deletes shares itself.

## Removed stores, and full ones

The move deletes a removed store's markers, yet devices go on deleting shares and links there. It also deletes those of a store that is too full to take the newest.

| sign | why not |
|---|---|
| the share itself | It is gone after the deletion, and an earlier release or a failed put may have left none. |
| an admin's count | Only that admin can name it. It serves admins, in any format. |
| the last marker, kept | A marker of an emptied epoch is what shows a restored store. |

**Chosen.** A *keepsake* under the content key, which nothing deletes. At first only whoever finished the move off a store put it, which is too late for a full one. Now it comes with a store's first marker. Each admin also sees to it at its first look at
a store that shows a sign, has no caveat and is not suspected. A refill puts none unless its user has said that the store was wiped. That replaced a rule by which one admin's count refuted another's suspicion.
Whoever finishes the move says that the store has one, and only then is one expected. It is put again after a restore. A thief can erase it, which delays retirements until `store restored`.

A store that an earlier release removed has none, and used to pass any look. Now it [must show something](bugs/removed-store-with-no-keepsake-is-believed.md), or an admin's user must speak for it.

## A device with no keys

A `travel` that is run again can name nothing but its ticket. So the first run turns its departure flag into a *farewell* in each place that passes the look, and the last
deletions count only where that shows. On a sole home the bare flag counts too, which is all that earlier releases left. Keeping markers' names beside the anchor was considered: markers go at the next change of keys.

## Why a blank store is still refilled

A later review counted ten tests that failed here, and proposed to remove their cause: give each store one permanent sign, and count a place without it as out until a person speaks. Tags, caveats,
stand-ins and trust would go, about 1,200 lines for 300. It had to meet four terms, and was judged by reading. None of it was built.

| term | would it hold? |
|---|---|
| `check --repair` still refills | Only by taking that command for a person's word. A scheduled one would then make a mount point the store, with no tag left to tell. |
| a sign that a thief has deleted stops no save | Not for a store that is no home. A writer has no share or count there, so it would be out for every writer until an admin runs. |
| the space keeps its slack while it waits | No. A wiped home of three takes no put until someone types `store restored`, so one more outage stops every save, and each file saved meanwhile has two copies. |
| the traces `faults` and `lost-disks` pass unchanged | `lost-disks` wipes a home, runs only a repair, and takes the next home down a fifth of the run later. It passes only if the repair refills. |

Refilling a blank place with everything but a sign was weighed too. It keeps the slack, but a place with shares and no sign is what the caveat and the tags exist for, so little would be deleted.

So the refill stays, and the design took only the permanent sign. The ten ended as follows.

| fault | how it ended |
|---|---|
| a save during a waiting removal | [The removal waits before the keys change.](bugs/save-during-a-waiting-removal-lies-only-on-a-mount-point.md) |
| `unshare` and `done` beside a removed store with no sign | [It must show something.](bugs/removed-store-with-no-keepsake-is-believed.md) |
| a thief erases a mount point's tag | [Each admin leaves a token in the store itself.](bugs/erased-tag-hides-a-mount-point-from-a-later-admin.md) |
| a store that was removed while unmounted | [Removed stores are reviewed too.](bugs/swept-store-that-was-removed-unmounted-holds-done.md) |
| the admin that refilled a store is revoked | [Its word from before the loss counts.](bugs/revoking-the-admin-that-refilled-a-store-asks-for-it-again.md) |
| a full store, and an admin with no count | [The keepsake is put early.](bugs/full-store-is-taken-for-an-empty-one.md) |
| a laptop stops as it leaves a removed store | [The keepsake is put late.](bugs/laptop-stopped-as-it-leaves-a-removed-store-holds-its-cut-off.md) |
| a damaged keepsake | [It counts.](bugs/removed-store-with-a-damaged-sign-is-called-empty.md) |
| a restore takes a traveller's farewell | [It is put again.](bugs/travel-cannot-finish-once-a-restore-takes-its-farewell.md) |
| a `travel` that release 0.3.0 began on several stores | It stays. The device has no keys, and that release left nothing that a mount point could not have. The command says so, and names `--offline` and a revocation. |

## Finer rules of removed stores

[The design](../docs/design/revocation.md) has the main path. These details were moved from that page.

Once the epochs that used a store are empty, and every device that is in has retired its pickups there, each admin *vacates* it. An earlier pickup that is kept for
backups only has to have lost its share there. That is never done in a space that has had a vault.

A deletion there counts only while the store shows a marker, the admin's own count or the *keepsake*. Whoever finishes the move sees to that, and says so.
A store that an earlier release removed has none. It must show an old grant, or a share that is in use, was left by this device or is to be cut off. A device that has seen only a share puts its count there. If that is refused, the share goes all the same, and proves nothing afterwards. An admin
that knows the place leaves a keepsake.
During a move onto one store, admins keep their pickups. Each but the one that leads it deletes its share from the leaving store and says so, and its cut-off does without that store.

1. Delete every link's copy and every pickup's share from it, wait S, and read that back. Try whether it can undelete.
2. Ask it for every name of those epochs, so that no helper's word is needed for it.
3. Note that in the log.

While an admin that has noted this is not revoked, the store counts as destroyed whenever it does not answer. Routine work skips it after one failure. Before a job ends, a cut-off
reaches every store or a link ends, it is asked anew, up to three times, and must then be cleared of whatever it shows. A running admin asks one that is out every minute. It keeps only grants, forwards and
letters, which lead to no key but those of epochs that `done` empties anyway. A device that joined on it afterwards, by an old invite, still needs it to be revoked or to leave.
