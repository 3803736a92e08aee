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
