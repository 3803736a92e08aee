# A slow keeper finished an edition that had been replaced

**Found by.** A review of the known limits, by a model.

**How it showed.** An admin took an edit back and renewed the link. The sharer's slow upload then ended with its head, and the link showed the edit.

**Cause.** A keeper read the head only before its first part.

**Fix.** It reads the head after each part, and starts again from the saved news if another edition has come. A put that has already left cannot be recalled, so
a head can still land late; [the look at the store](slow-keeper-puts-a-link-back.md) mends that.

**Cost.** One get for each part of an update.

**Tests.** The case of this name, which failed before the fix.
