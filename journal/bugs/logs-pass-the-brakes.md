# logs-pass-the-brakes

**Found by.** The tester who tried to break the fixes for databases, a model.

**How it showed.** Neither brake counts the logs of databases. Each of 25 databases has a saved row in its log. On Ben's
device all those logs are deleted at once, or, in a second space, turned into noise. The main files stay as they were,
so no program has folded the rows into them.

**Cause.** A log rides in its database's case, and the brakes looked only at the main file.

**Fix.** The brake on overwriting judges each file of a database. A log is destroyed if it turns into noise, or is
deleted or emptied while the main file is unwritten.

**Cost.** Deleted logs are listed under `overwrite-brake`, beside their main files, and are counted apart from deleted
files.

**Tests.** In `tests/cases`: `logs-pass-the-brakes`. In `crates/folder/src/tests/databases.rs`:
`lost_logs_stay_held_through_a_restart_until_the_user_decides`, `logs_that_programs_spend_meet_no_brake`.
