# link-shows-file-moved-over-it-then-edited

**Found by.** The tester of the clients, a model.

**How it showed.** A link shows a private file that was moved over the shared one and then edited. Between two syncs Ana
moves `private/sources.txt` over `public/report.txt`, and adds a line in an editor that saves to a new file. Cranny sees
that a synced file has vanished, but suspects a move only if that came after the edit.

**Cause.** replaced.rs `resembles_vanished` needs the move to be last.

**Fix.** It is open. No fix has been tried.

**Tests.** In `tests/cases`: `link-shows-file-moved-over-it-then-edited`, which is expected to fail.
