# undo-misses-renamed-conflict-copy

**Found by.** The tester of the clients, a model.

**How it showed.** `undo` neither reverses nor names a thief's edit, once a colleague has renamed its conflict copy. Ana
and the lost laptop edit one file at once, and Ana gives the conflict copy a name of its own. That ends the version in
the first document, so `undo` takes the edit for undone. It says nothing of that file, while the thief's text is in the
folder under an honest name.

**Cause.** exposure.rs `judge`: `is_gone` ignores offshoots.

**Fix.** It is open. No fix has been tried.

**Tests.** In `tests/cases`: `undo-misses-renamed-conflict-copy`, which is expected to fail.
