# restore-publishes-ignored-files

**Found by.** The tester of the client on a reporter's laptop, a model.

**How it showed.** A backup program wrote the marker, then an ignored `sources/`, and the rules some seconds later. A
colleague received the sources.

**Cause.** folder/ignores.rs `load` takes a missing rule file for no rules, and folder/adoption.rs `adopt_if_uncovered`
accepts that as a change of rules. It does so although the marker is a copy whose files may be yet to come, and the
index has the rules.

**Fix.** It is open.

**Tests.** In `tests/cases`: `restore-publishes-ignored-files`, which is expected to fail.
