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

## Removed stores

The move deletes a removed store's markers, yet devices go on deleting shares and links there.

| sign | why not |
|---|---|
| the share itself | It is gone after the deletion, and an earlier release or a failed put may have left none. |
| an admin's count | Only that admin can name it. It serves admins, in any format. |
| the last marker, kept | A marker of an emptied epoch is what shows a restored store. |

**Chosen.** Whoever finishes the move puts a *keepsake* under the content key, after the look that it makes anyway, and says so with `Cleared`. Without that word none is
expected, so a full store or an earlier release holds nobody up. It is put again after a restore. A thief can erase it, which delays retirements until `store restored`.
With no keepsake, a device goes by [the share that it has left there](bugs/removed-store-with-no-keepsake-is-believed.md).

## A device with no keys

A `travel` that is run again can name nothing but its ticket. So the first run turns its departure flag into a *farewell* in each place that passes the look, and the last
deletions count only where that shows. On a sole home the bare flag counts too, which is all that earlier releases left. Keeping markers' names beside the anchor was considered: markers go at the next change of keys.
