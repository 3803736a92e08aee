# undo-again-leaves-earlier-edit

**Found by.** The tester of the clients, a model.

**How it showed.** A second `undo` with an earlier `--since` leaves the thief's edit, and takes the first `undo` for a
colleague's work. The lost laptop edits a file twice. Ana undoes from a time between the two, learns that the laptop
went missing earlier, and undoes again. That exits 0 with nothing restored: "someone has changed it since".

**Cause.** exposure.rs `judge`: an earlier undo counts as BuiltOn.

**Fix.** It is open. No fix has been tried.

**Tests.** In `tests/cases`: `undo-again-leaves-earlier-edit`, which is expected to fail.
