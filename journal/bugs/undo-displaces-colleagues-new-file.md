# `undo` displaced a colleague's newer file

**Found by.** The tester of the client, a model, following the steps for a taken laptop.

**How it showed.** A thief deleted or renamed a file, and a colleague wrote a new one under its name. `undo` said "Restored" and exited 0.
The name then held the old text, and the colleague's file had become a conflict copy.

**Cause.** `tampering::judge` looks at one document's history. Nothing asks whether another document has taken the path, and the restored one keeps the name, since its history is the longer.

**Fix.** None yet.

**Tests.** In `tests/cases`: `undo-displaces-colleagues-new-file`.
