# The admin's slow clock spared the thief's device and edits

**Found by.** The tester of stress, a model.

**How it showed.** The admin first saw an enrolment and a file with its clock five hours slow. `revoke --since 1h` and
`undo` passed over both.

**Cause.** Only the date of first sight was compared.

**Fix.** A record counts from the later of that and its own date. The moment is also moved back across forward jumps
that the calendar has noted, which covers a clock that is fast when the command is given. One that is set forward
while the machine is off looks like time switched off, and is not caught.

**Cost.** If the lost device's clock was fast, `--since` reaches back further by as much. `revoke` lists those devices
first. One new table in the home.

**Tests.** The case `slow-clock-spares-the-accomplice`; a unit test in `calendar.rs`.
