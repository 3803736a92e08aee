# `undo` forgot when the laptop went missing

**Found by.** The tester of the client, a model, typing the steps for a taken laptop as they stand.

**How it showed.** The page gives `--since 2h` to `revoke`, and after the wait for `done` to `exposure` and `undo`. By then it means a later
moment. `exposure` said "It changed 0 files", `undo` said "Nothing had to change", and the thief's edit stayed.

**Cause.** The page repeats a relative time across a wait that can take hours. Neither command compares its moment with that of the
revocation.

**Fix.** None yet.

**Tests.** In `tests/cases`: `undo-forgets-when-the-laptop-went`.
