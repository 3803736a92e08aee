# A thief's archive puts an edit in a colleague's name

**Found by.** [Reading](../forged-data.md#left-open), and then a script.

**How it showed.** `exposure` and `undo` said nothing of the edit.

**Cause.** An archive has only its closer's signature.

| option | verdict |
|---|---|
| Keep each author's signature. | It would end the rewriting of archives, on which compaction rests. |
| Take back all that only such an archive tells of. | A device that slept has its colleagues' true work from there too. |
| Name all that any archive has brought since the loss. | That is whatever was saved during the revocation, on each device that was off. |
| **Name what this device first read in the lost admin's archives, since the loss.** | Chosen. `undo` leaves it, and says so. |

A newcomer has everything from archives, so it notes nothing. Nor can a device tell who wrote a layer that an honest admin has taken over. That admin names the change, so `exposure` says to run it on every admin.

**Cost.** 24 bytes on the disk for each version that a device which was in already reads from an archive.

**Tests.** `exposure_names_an_edit_that_a_thiefs_archive_puts_in_a_colleagues_name`, which was an expected failure, and the case `exposure-names-what-only-a-lost-admins-archive-tells`.
