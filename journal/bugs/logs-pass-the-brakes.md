# logs-pass-the-brakes

**Found by.** The tester who tried to break the fixes for databases, a model.

**How it showed.** Neither brake counts the logs of databases. Each of 25 databases has a saved row in its log. On Ben's
device all those logs are deleted at once, or, in a second space, turned into noise. The main files stay as they were,
so no program has folded the rows into them.

**Cause.** A log rides in its main's Save; round.rs `note_vanished` and `brake_overwrites` see main cases only.

**Fix.** It is open. No fix has been tried.

**Tests.** In `tests/cases`: `logs-pass-the-brakes`, which is expected to fail.
