# unshare-forgets-a-folders-link-after-compaction

**Found by.** The testers of cards and links, and of leads, both models.

**How it showed.** `unshare` said that a file had no link while one gave it: a file that had left a shared folder before a compaction, a side of a conflict that
was renamed, a file that had left a followed path, and one that was replaced and renamed in one step.

**Cause.** `unshare` went by the document and the path in a link's record, and by kept history. None of those says what the link shows.

**Fix.** `links_showing` answers that for every kind of link, with its grounds. A link whose shared version became the file is ended. One that is merely out of
date is put again, if this device keeps it. Any other is named, and `unshare` fails. A snapshot's sharer now records an `Inventory`, since a device that joins
after a compaction has no former paths.

**Cost.** Ten bytes on every device for each file of a folder's link. A device that keeps no link cannot look at it, so its `unshare` may name a link that is
already clean.

**Still open.** A folder's link of 0.3.0 has no inventory, so a device that joined after the compaction still misses it. Those links expire within 90 days.

**Tests.** The case of this name, `unshare-misses-a-shared-file-renamed-out-of-a-conflict`, `unshare-says-done-while-a-following-link-shows-the-file`,
`unshare-misses-a-file-that-was-saved-and-renamed` and `colleagues-unshare-says-done-while-keepers-are-off`. Each failed before the fix.
