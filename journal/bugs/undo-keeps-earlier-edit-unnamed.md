# undo-keeps-earlier-edit-unnamed

**Found by.** The tester of the clients, a model.

**How it showed.** `undo` says "Restored" and exits 0, while the file holds a thief's text and nothing names it. The
lost laptop edits a file, a colleague renames it, and the laptop edits it again. Only the last run of the laptop's
versions is judged, so `undo` goes back to the renamed one, which has the first forged text.

**Cause.** Only a suspect version with no suspect descendant was judged, so a colleague's change between two runs hid
the first.

**Fix.** Every run is judged, and one that a colleague has built on is named. `past/tampering.rs` follows a change by
its content, and not by who signed last.

**Cost.** `exposure` may list a file once for each run.

**Tests.** The case of this name.
