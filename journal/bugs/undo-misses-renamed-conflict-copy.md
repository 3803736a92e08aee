# undo-misses-renamed-conflict-copy

**Found by.** The tester of the clients, a model.

**How it showed.** `undo` neither reverses nor names a thief's edit, once a colleague has renamed its conflict copy. Ana
and the lost laptop edit one file at once, and Ana gives the conflict copy a name of its own. That ends the version in
the first document, so `undo` takes the edit for undone. It says nothing of that file, while the thief's text is in the
folder under an honest name.

**Cause.** The side was deleted in its document and went on as an offshoot, so it counted as undone.

**Fix.** A version that lives on in an offshoot is named, under its present path. `past/tampering.rs` follows a change
by its content, and not by who signed last.

**Cost.** One more look in the catalogue for each superseded suspect version.

**Tests.** The case of this name.
