# `undo` displaced a colleague's newer file

**Found by.** The tester of the client, a model, following the steps for a taken laptop.

**How it showed.** A thief deleted or renamed a file, and a colleague wrote a new one under its name. `undo` said "Restored" and exited 0.
The name then held the old text, and the colleague's file had become a conflict copy.

**Cause.** `tampering::judge` looks at one document's history. Nothing asks whether another document has taken the path, and the restored one keeps the name, since its history is the longer.

**Fix.** `spare_successors` leaves a deleted or renamed file alone, and names it, if someone else's file has come to its path since.

**Cost.** The old text is then only in the history, or under the name that the thief gave it.

**Tests.** In `tests/cases`: `undo-displaces-colleagues-new-file`.
