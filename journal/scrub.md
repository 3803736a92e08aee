# Going round every name

**Problem.** A count shows a store that has gone back as a whole. It shows nothing of one object that is lost, or one that comes back. An admin's look drew 16 blobs at random, or as many as made 3 MiB.
With 4 MiB blobs that is one an hour: in a space of 100 GB a given loss is met after about three years on average, and nothing told the user. The draw also read every upload's row, for each store, at each look.
The emptied epochs' names were asked for after 16 minutes, and then at eight times each last interval, so after a week the next look was over a month off.

| option | why not |
|---|---|
| ask for everything at each `sync` | 25,000 requests to each store for 100 GB, and some stores send the whole blob to a client that has gone. |
| a larger draw | It never ends a pass, so there is no age to tell. Covering 99% takes 4.6 times the requests of a cursor. |
| a fixed rate | It is too fast for a small space, which is asked for again and again, or too slow for a large one. |
| one cursor for the space | One store that is out stops it for all, or else no pass is whole. A store for content only is looked at only hourly. Among 300 stores one is always out. |
| a duty of its own | Each duty runs at every change of the space. The hourly look is there already. |
| sharing a pass among admins | It needs remarks, and one that a thief has signed would have to be doubted. |

**Chosen.** A cursor for each store, moved by the look that drew before. Every look takes the old budget, so a space whose pass ends within 30 days sends what it did. Upload ids are random, so the
cursor's first two bytes say what share of the pass is over, and nothing has to be counted. A pass that is behind that takes up to 64 more stretches of 32 blobs. Each is noted by itself, so a failed request loses one stretch.
Hourly looks then cover 1.4 million blobs in 30 days. The worst traffic, on a store that sends whole blobs, is what it holds, once a month and admin.

A wake-up does nothing for the scrub. `status` reads one number for each store from memory.

Old names have one cursor for the space, since listing them reads every upload's row. Their answers are empty, so only requests count: at most 21,600 a day and admin. No age is told of them, so a step that fails is left to the next pass.

**Limits.** It asks whether a name is served, and reads no content. A pass is 30 days only on an admin that runs: one that syncs daily covers 62,000 blobs in that time. The figures here are worked out, and none was measured.

## Copies that were still missing after a load

In three of twenty runs of `tests/load`, the last `check` found two to seven missing copies, with every document whole. The records were not kept. One more run of each seed, with faults like theirs and with the scrub, had none missing, so the cause is only read from the code.
That `check` can come 8 s after the last fault, and a device tries its missed copies every 10 s. Those of a device that is lost first are noted only on its own disk. An admin takes them over only if it saw that store out, and not if it was
full or failed now and then. Its next look, up to an hour later, asks for one blob of each new upload. Any other used to wait for the draw, and now waits for the scrub. Each has a quorum of copies meanwhile.

## Finer rules

[The design page](../docs/design/repair.md) gives the normal path, and leaves these out. They describe format 4.

| object | if no store has a good copy, `--repair` |
|---|---|
| blob that a kept version needs | makes it from this device's files |
| log entry of an open epoch | puts it from the database. Otherwise an admin rotates, and writes the archive anew. |
| archive page | on an admin, writes the archive anew |
| newest commit | puts it from the database |
| grant that this admin has issued since the last reset, to the kit or a device that is in | puts one of its latest epoch there |
| grant that this device was given | on an admin, rotates |

Only a grant's recipient can open it, so its issuer keeps the hashes of what it put. An admin that finds a copy missing of
a grant that it was given cannot tell what became of that issuer's grants to the kit, so it asks for a signpost. So does
an admin of an upgraded space that misses one of its own, since nobody can make a grant of format 1. No admin can check
the grants of the kit or of a demoted admin, so a repair asks for one signpost past each such issuer. A demoted admin's
repair still copies its own.

A device notes each blob and log entry of its own that a store has missed, and makes the copy once that
store answers. Its status says so meanwhile. An admin does the same for all that it reads while a home store is out.

It reads the end of its own log back after it writes, and before a save counts if a sole store has been out. At each start and `sync`, and when the bell changes, it
does the same with the two other logs that grew last. If the home stores have all lost an end, the device puts
back every log that it has read, whoever wrote it, and checks the blobs that those entries record.
It also looks for gaps in all of its own log, and an admin in every log. It
makes lost ones anew from its files, or saves those files again. Its status names any file that it could
not put back, until that is saved again. An admin rotates if some of it
was already archived. Before it leaves a space, a device reads back all that no closing holds. It stays
while any of that is missing and cannot be put again.

A keeper scrubs the vaulted blobs too, and mends each by itself. The cursor over the blobs stands still during a move, and on a store that is out.
An admin that looks for gaps reads the tallies too, and looks again before a closing. Releases that know no parity take it for a lost share, and delete it at a cut-off.

### Uploads that have waited

Refills and checks pass an unfinished upload over, so its writer asks for it.

| when | what it asks for | if a blob is in no store |
|---|---|---|
| Before the signing, if the keys have changed or the upload has stood still for 5 s + S | each blob that is at least S old | The save fails, and the next puts it again. |
| Before the save counts, if its manifest has waited 5 s or the keys have changed | every blob | It is made again from the folder, or noted as lost. |

A store that is back with a backup may serve what it has lost for S more. So an upload that has sat out an outage, or is resumed on a sole store, asks only S after the store has answered again.

A blob that shows fewer pieces than a save needs gets the rest. The second question is kept on the disk, so a save that a kill or an outage
leaves unanswered stays queued. One whose file has left the folder is already signed, so it is published, and told as a loss.
