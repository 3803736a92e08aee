# undo-keeps-earlier-edit-unnamed

**Found by.** The tester of the clients, a model.

**How it showed.** `undo` says "Restored" and exits 0, while the file holds a thief's text and nothing names it. The
lost laptop edits a file, a colleague renames it, and the laptop edits it again. Only the last run of the laptop's
versions is judged, so `undo` goes back to the renamed one, which has the first forged text.

**Cause.** past/exposure.rs `weigh` judges only the last run of suspect versions.

**Fix.** It is open. No fix has been tried.

**Tests.** In `tests/cases`: `undo-keeps-earlier-edit-unnamed`, which is expected to fail.
