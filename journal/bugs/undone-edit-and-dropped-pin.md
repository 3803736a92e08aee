# An undone edit that was called saved, and a link to a dropped version

Both seeds are of 39186df2. The narration's list of entries was enough to trace them.

## `clones --lenders` 2701150074

One copy queued an edit in its spare reservation, and its twin gave that reservation up. The copy carried the edit into a
later epoch, where the others found no chunks for it, and undid it. The copy then called it saved, for two reasons. It looked
only at *live* versions. And it took an upload that was both finished and given up for whole, which no folder does. I found the second
only when the script still failed after the first was mended.

The script then showed a third: an image, which takes no seat, went on counting its queue as saved after it had found its twin. That is mended too.
**One case was left,** and is [mended since](image-calls-an-undone-queue-saved.md). An image that returns after a change of keys may put its queue before it has read the closing that shows its twin. The edit then counts as
saved, and survives only if the folder still has the file. Reading the closing first would take the archive's lock inside a put, which can deadlock.

A version that another device has superseded, and that is not whole, now counts like a live one until it is saved. So it is
saved again from the folder if that has it, and otherwise stays unsaved. The script is
`copies::a_queued_edit_that_others_undo_for_want_of_its_content_is_not_called_saved`. On some of its seeds the checker of views then objected,
though the admin showed the right file. The undone version had lapsed, so the checker took its parent for live. It now counts a successor
that was never saved, whose content was destroyed, and whose undoing the device shows.

## `thief` 2701100304

A shared file was deleted, and the history period was zero. A compaction dropped the pinned version, since a link ends with
the last version from which its file could be restored. An undo saved the file again 22 ms later, before any keeper had
ended the link. The link then stayed open for good, listed as showing an earlier version, and told its holder that the file was deleted.

| option | verdict |
|---|---|
| show the restored version | Nobody shared that one. |
| keep a pinned version until its link has ended | The link ends only once no version is kept, so each would wait for the other. |
| **end a link whose pinned version is dropped** | It is what the compactor had decided. A keeper first reads all that the compactor had, which may hold a later pin. |

The script is `pins::a_link_whose_version_was_dropped_ends_although_its_file_has_come_back`.

## `clones --lenders` 3300060040, of ee484559

Two images wrote within 0.3 s of each other. One had started anew, so it took the spare reservation for a crashed upload and gave it up. The other saved an edit in it,
and found its twin only 8 s later. The others undid the edit for want of its chunks. In the script the edit stays listed, and nobody can read it.

| option | verdict |
|---|---|
| Give it up once this run's first entry has been read back, 2S + 3 s later. | That entry may have overwritten the twin's, and the twin may be off. |
| Take the seat at each start. | Every `sync` would wait 2S + 3 s. |
| Never give it up. | Each restart would leave one more reservation for every move to look for. |
| **Leave it for a day after this disk's first manifest, or until the disk takes the seat** (`blobs/inherited.rs`) | A crash leaves at most 1 MiB of garbage for each small save under way, for a day longer. No request is added. |

Only reservations of one small blob wait. A larger one is open only during its upload, and its garbage can fill a store.
So two things were left, and are [narrowed since](image-destroys-its-twins-content.md): an author that stays off for a day, and an image that was made during the very upload and writes as that ends.
The scripts are `copies::a_saved_edit_outlasts_an_image_that_inherited_its_reservation` and the `limit_` test after it. Two older scripts needed the reservation given up, and now let a day pass.

**A second loss, found by reading.** An image with its memory has the same spare as its twin. It could find the twin while it took the seat, and its save still went on to put
a blob under that name, over what the twin had saved there. That raced with its stopping, and a script showed it within 40 seeds. A run now forgets its spares when it
contests the seat or finds a twin. `seats::a_resumed_image_puts_nothing_in_the_reservation_that_it_had_before` forces the order. The simulator cannot copy memory, so it only watches the put.
