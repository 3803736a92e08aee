# check-passes-lost-file-while-move-is-owed

**Found by.** The tester of the operator's tools, a model.

**How it showed.** `check` and `--repair` exited 0 over a lost file while a revocation's move was owed.

**Cause.** A blob that was found nowhere might be moving, and was counted as nothing.

**Fix.** It is looked for three times, S apart, and is then lost whatever is owed.

**Cost.** Such a check takes 2S longer.

**Tests.** In `tests/cases`: `check-passes-lost-file-while-move-is-owed`.
