# Consumer drives

**The problem.** A drive could not be kept to content, and S was the largest bound of any store. Beside one with a bound of 30 s, a `sync` took 31 s
and `cut off` 32 s. Three active devices would also have asked Google Drive for more than its quota, just by looking for news.

## Where large blobs go

Only the last of these was built.

| rule | one bucket and one drive | three buckets and one drive |
|---|---|---|
| a drive is one more store for large blobs | the bucket holds everything, so the drive saves nothing | fine |
| large blobs lie only on drives | fine | three copies become one |
| **only on drives, unless that means fewer copies** | the bucket stays small | three copies on four stores |

A bucket does not stand in for a drive that is out. An afternoon's films would fill it, and a full home stops everything.

## What the first promise means there

The checker has always demanded a version's name within 30 s, and its bytes if it is at most 1 MB. Neither needs a drive. One hole had to be closed: a
large file that is cut short kept its old chunks. For the bytes of a large file there were three ways.

| way | cost, with a bound of 60 s |
|---|---|
| hold the manifest back until the bytes must show | 50 s for each slice of an upload, and a laptop that is closed meanwhile has not saved |
| put each blob on the bucket too, for a minute | twice the upload, and the bucket needs room for all of it unless a device keeps running |
| **the reader waits,** asking at growing intervals | the bytes can come up to the bound after the name |

A bound is a worst case, so the first way makes every file as late as the last makes the unluckiest. For the same reason a move does not wait between a new copy and the old one's
deletion. That would keep the old copy in a thief's reach for another minute, and the mover's [escrow](escrow.md) already makes it safe.

## The format

A store's description and an epoch's each end with an enum or a `bool`. A new variant there says which stores are for content only, so all others keep their bytes,
in the stores and in every database. An option in the URL would have needed no change of format, but a blob's place is computed from its epoch alone, which has no URLs.

## What the simulator found

`--drives` gives each drawn run stores that are 5 to 60 s late. The guess was that a forgotten wait would show as a false `done` or a blob called lost. None did: every find was a wait that was too short or too long.

| find | cause | after |
|---|---|---|
| `done` took 126 s | the admin gave helpers 3S to report, and then read its markers back again | under 80 s |
| a lender rotated for ever | its word waited a minute for its count on the drive. The move gave up on it and made the vault's blobs common, which it vaulted again | the move waits by the drive's bound |
| no `done` in 20 minutes after a vandal | each sweep of a bucket waited out the drive's bound twice | only a look at a drive waits for it, once |

## What rclone found

`tests/cases/revoke/drive-slows-only-the-move.py` runs two devices, a bucket with S = 3 s, and the real rclone against an imitation that takes two writes a second.

| find | change |
|---|---|
| The probe failed, since "not found" counts only once a known object shows. A deletion of what does not show yet is also lost, since rclone looks the name up first. | A probe of its own, which waits for each step. |
| A throttled put failed, since rclone answers 500 to everything and a put that may have landed is never repeated. | rclone's log names the object that was throttled, so that one is put again. |
| Every deletion failed for a minute. It was repeated to remove namesakes, and met the stale entry. | It is sent once. The read-back finds namesakes, and goes on until none is left. |
| Each throttled put counted as an outage of the sole store, so the upload stopped to check its last blobs. | Not for these stores. |
| Half of all puts were sent in vain. | Writes are spaced once one is refused. |

With a drive of 6 to 8 s and a film of 64 MiB, `done` took 159 s at first, 94 s once throttled puts were repeated, and 63 s after the next two changes. Those are single runs on a busy machine.
Spacing then took the bytes sent from 4.1 times the film to 3.0, where a save and a move need 2. A third still goes in vain, since a device that has just started knows no pace.

## Six requests for small files

That case failed once at a load of 200, which was taken for the cause. It was a race that any machine meets: with every request printed, three runs of three had them.
A running admin looked at all stores 13 s after its start. The drive did not show the film yet, so the look waited out its bound and asked again, for one or two blobs and the marker.
Whether that fell among the notes depended on a random pause.

`sync` had an hourly look of its own, with its time on the disk, which never asked for lost blobs. Both now use that one, and it asks for them. It leaves out uploads that are younger than
the bound, or a `sync` just after a film would wait a minute. The price is that a restart no longer brings a look forward.

A second way to the same failure showed on reading. A manifest that waited 5 s for the bucket had its whole upload read back from the drive. That now takes 5 s more than the drive's bound.

## Figures

`DRIVE_STALE=60 FILM_MIB=64`, three times, and `CONTROL=1` once beside them: a development build, on a busy machine. Cells are seconds.

| | with the drive | without |
|---|---|---|
| `cut off` | 5.1 to 5.2 | 5.0 |
| a note arrives: median of seven; slowest | 1.5 to 3.8; 4.5 to 7.8 | 3.0; 4.5 |
| the film arrives | 85 to 89 | 11 |
| `done` | 98 to 110 | 16 |
| `store add` | 213 to 214 | |

The notes cost the drive no request. The bucket is stale at random, so seven of them say little about the slowest.
