# undo-again-leaves-earlier-edit

**Found by.** The tester of the clients, a model.

**How it showed.** A second `undo` with an earlier `--since` leaves the thief's edit, and takes the first `undo` for a
colleague's work. The lost laptop edits a file twice. Ana undoes from a time between the two, learns that the laptop
went missing earlier, and undoes again. That exits 0 with nothing restored: "someone has changed it since".

**Cause.** The first undo saved the thief's earlier text under an honest signature, which counted as a colleague's work.

**Fix.** A version that follows a run of suspect ones and only repeats one of them belongs to that run.
`past/tampering.rs` follows a change by its content, and not by who signed last.

A first attempt also took back a colleague's saving of the thief's last version as it was, which the simulator caught
(`thief` 880089). Its checker now counts a step back to the thief's earlier text as the thief's.

**Cost.** A colleague who goes from a thief's second text back to the first is undone too. The history keeps it.

**Tests.** The case of this name.
