# A restored allow-list published what a later one kept back

**Found by.** The tester of the daily client, a model.

**How it showed.** A backup with one more `!` rule was copied over the folder. The next sync sent the files that this rule
allows to everyone.

**Cause.** `check_whole` pauses only if a line is missing. An added `!` line uncovers files too.

**Fix.** `may_uncover` also counts a `!` rule that is new, or that now follows a rule which outranked it. Such a copy pauses the
folder until its user saves it again.

**Cost.** A copy that was meant to add such a rule pauses the folder too, until it is saved again.

**Tests.** The case of this name.
