# `undo` forgot when the laptop went missing

**Found by.** The tester of the client, a model, typing the steps for a taken laptop as they stand.

**How it showed.** The page gives `--since 2h` to `revoke`, and after the wait for `done` to `exposure` and `undo`. By then it means a later
moment. `exposure` said "It changed 0 files", `undo` said "Nothing had to change", and the thief's edit stayed.

**Cause.** The page repeats a relative time across a wait that can take hours. Neither command compares its moment with that of the
revocation.

**Fix.** `exposure` and `undo` compare their moment with the one that this device gave to `revoke`. If changes stand between the two, they say
how many, and print the `--since` that covers them. They then exit 1 if the time was relative, and only warn if it was not, since a user may
narrow it on purpose. They do not widen it themselves, which could take back honest work. The page now uses a time of day.

**Cost.** Two more readings of the catalogue when the moments differ. Only the revoking device knows the moment, so on another the page's
advice is the only guard.

**Tests.** In `tests/cases`: `undo-forgets-when-the-laptop-went`.
