# space-inside-leftover-hides-it-from-travel

**Found by.** The tester of the client on a reporter's laptop, a model.

**How it showed.** A first `travel` left an editor's backup. Its user joined again in a subfolder. The next `travel`
removed that subfolder and exited 0, with the backup still there.

**Cause.** device/journey.rs `drop_reused_leftovers` forgets a whole leftover once a space lies anywhere inside it.

**Fix.** Only a leftover that lies wholly in a space is forgotten. One that holds a space is not touched until that has
left.

**Cost.** None.

**Tests.** In `tests/cases`: `space-inside-leftover-hides-it-from-travel`, `travel-spares-other-spaces-in-leftover`.
