# A restored allow-list published what a later one kept back

**Found by.** The tester of the daily client, a model.

**How it showed.** A backup with one more `!` rule was copied over the folder. The next sync sent the files that this rule
allows to everyone.

**Cause.** `check_whole` pauses only if a line is missing. An added `!` line uncovers files too.

**Fix.** None yet.

**Tests.** The case of this name, which is expected to fail.
