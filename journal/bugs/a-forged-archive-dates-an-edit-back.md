# A forged archive dated an edit back

**Found by.** An admission in [an earlier fix](undo-misses-backdated-admin.md).

**How it showed.** A stolen admin's archive said that its edit was first seen before the theft. `exposure` and `undo` passed over the edit.

**Cause.** They distrusted only the dates and upload ids that the stock program writes.

**Fix.** A device that was in before dates every admin's archived changes by its own clock, as it would from the log. One that came after the loss has all of the lost admin's changes in doubt.

**Cost.** `undo` names more of that admin's honest changes on a device that slept or is new.

**Tests.** `exposure_names_an_edit_that_a_thiefs_archive_says_was_seen_before_the_theft`.
