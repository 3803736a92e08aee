# A rename just after a `touch` splits the file on slow stores

**Found by.** `a_rename_or_touch_that_crosses_autosaves_is_no_conflict`, in 2 of about 550 seeds. **It is not fixed.**

**How it showed.** Stores took 1.3 s to answer. One user touched a file and renamed it while that was being saved, and a colleague kept
editing. The rename was saved as a deletion and a new file, so the edits kept the old name and the first text had the new one. Nothing was lost.

**Cause.** Not traced. `State::note` forgets where a file has gone once its record changes, which the end of that save does. Four
tries on the real program, with slow stores and no colleague, did not show it.

**Tests.** `limit_a_rename_just_after_a_touch_splits_the_file_on_slow_stores` is that test's seed 83. Seed 771105 shows it too.
