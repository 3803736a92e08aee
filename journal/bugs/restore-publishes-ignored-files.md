# restore-publishes-ignored-files

**Found by.** The tester of the client on a reporter's laptop, a model.

**How it showed.** A backup program wrote the marker, then an ignored `sources/`, and the rules some seconds later. A
colleague received the sources.

**Cause.** folder/ignores.rs `load` takes a missing rule file for no rules, and folder/adoption.rs `adopt_if_uncovered`
accepts that as a change of rules. It does so although the marker is a copy whose files may be yet to come, and the
index has the rules.

`mv OLD/* NEW` before `attach`, and a rule file that a power cut had emptied, did the same.

**Fix.** Rules are like any other file that a replaced folder lacks: they are put back from the index, not taken for
deleted. Changed rules pause the folder while a program has them open for writing, and so does a file that has been
empty since before the boot.

**Cost.** A user who empties the rules and reboots before Cranny has seen that must delete the file. Rules that are
copied in with an old time, and lack a line, pause the folder until they are saved again.

**Tests.** In `tests/cases`: `restore-publishes-ignored-files`, `attach-publishes-ignored-files`,
`emptied-rules-publish-ignored-files`, `restored-older-rules-publish-ignored-files`.
