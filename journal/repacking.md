# Getting back the room of deleted neighbours

## The problem

Small files share blobs of 1 MiB, and a blob is freed only with its last file. Of 2,500 files of 20 kB, all but
every fiftieth were deleted and past their history. The 1 MB that lived kept about 50 MB stored, and each
revocation moved all of it.

## Options

| option | why not, or what it costs |
|---|---|
| Blank the dead bytes in place | A blob's hash is signed, and readers keep the first that they see. |
| Publish the same version with other chunks | Readers keep the first of those too. |
| A fact that maps old places to new | The right tool: no version, no wait and no conflict. It needs a new format. |
| A new version that readers hide when it meets an edit | The first release would show it, so equal manifests would give different folders. |
| **A new version that gives way** | Below. |

## What was chosen

A repack is an ordinary version, marked by its id. Left at that, it would revive a file that an absent colleague
deletes, and turn their edit into a conflict. So a save replaces its base by that base's repack, which covers
every device that reads before it writes. Where the two really cross, or the colleague runs the first release,
either author deletes the repack.

The costs are a second history period before the room comes back, one more line in a file's history with the
admin as its author, and a conflict that shows until one author has read both sides.

A blob is repacked only if half of it is garbage, so repacking never writes more than it frees. Files younger
than the history period are left alone, since they are the likeliest to change.

## Finer rules

[The design page](../docs/design/compaction.md) gives the normal path, and leaves these out. They describe format 4.

No single clock shortens the history period. It runs from when the compactor itself learned that a
version was superseded, and a stretch of its wall clock counts in full only between two readings in one boot
that bear it out. The latest time switched off counts
for nothing, and each earlier one for at most a thirtieth of the period. If a compaction finds such a date in the future, the period begins anew.

A device also states which files and folders it keeps, in a `Holds` fact that is saved before it
fetches them. These statements only accumulate, and serve the [exposure
report](../docs/guide/folders.md#after-losing-a-device). [Remarks](../docs/design/documents.md#remarks) that travel with them note a device's own login, its
cancellation, and a store's declared trash. A login from another space is noted by a salted hash. Once this space shares it, the device
notes the salt, and an admin checks that and notes that it is no longer the device's own.

A reader obeys a drop only once the version is superseded, unless a rewritten archive states it. Such an archive ends with all that its writer had read by then,
since it may hold part of a manifest that arrived meanwhile. Step 3 stops if the keys change. The history period of what a device has replaced itself runs from when that is saved.

During a change of keys or a move, step 4 waits for the end, and step 3 is then done again. A device that the
compactor has cut off holds nothing back once its logs have been read on every home store. A fork stops compaction.

A store that says 500 to three puts in a row, over 2 s, while it serves other requests, counts as full.
If a store refuses a put for want of room, the admin queues step 2 and does step 3 on that store alone. The drop
is then saved with its first put, and the other stores keep their copies until it is. The admin may be lost first.
So a device that finds the content of a version gone, past the history period by its own clocks, stops listing that version. `check` counts those.

A blob is freed only when none of the files in it is kept. So where at least half of one is garbage and the
rest is live and older than the history period, the admin uploads that rest anew, and gives each file a
*repack*: a version with the same bytes, whose id begins with four bytes of 255. The old blob goes one history
period later. A change to a repacked version supersedes the repack in its place. If the two cross, every reader lets the change
supersede the repack. Releases up to 0.3.0 show both, until either author deletes the repack, which it does as soon as it has read both.
Where some stores are for content only, a chunk of a large blob goes into another large one.
A compaction that has met a full store repacks nothing. A repack or a bundle that does not fit is deleted, and waits for the next compaction or change of keys.

A device releases its own reservations
when it restarts. One of a single small blob waits a day, or until the disk takes the seat, since an image of the earlier run may save in it. A revoked device's are released for it. An admin rotates to archive logs of
more than 1,000 entries and 8 for each device, at a compaction or a `sync`, and the next closing rewrites the pages without what was dropped.
