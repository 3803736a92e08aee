# A rename during a save split the file

**Found by.** `a_rename_or_touch_that_crosses_autosaves_is_no_conflict`, in 2 of about 550 seeds.

**How it showed.** Stores took 1.3 s to answer. One user touched a file and renamed it while that was being saved, and a colleague kept
editing. The rename was saved as a deletion and a new file, so the edits kept the old name and the first text had the new one. Nothing was lost.

**Cause.** `State::note` forgot where a file had gone whenever its record changed, which the end of that save does. In seed 83 the deletion
went out 21 s before the new name, with nothing left to tie the two.

A second way turned up on asking which saves leave no sighting at all. An editor's save is a new inode, which no record has until its job
ends. Renamed before that, it passed for a new file every time, with no colleague and no slow store but a held put.

**Fix.** The sighting stays if the new record has the same file. `Shuffles` also knows the files that jobs are saving for a document, and a new
name of one waits for that job. Having every new file wait while any job's path is absent would have been shorter, but a new file would then wait for
each deletion and each large move.

A rename during a file's [very first save](rename-during-a-first-save-splits-the-file.md) was fixed later.

**Tests.** `a_rename_just_after_a_touch_keeps_the_file_whole_on_slow_stores` (seeds 83 and 771105), and
`a_file_that_is_renamed_while_it_is_being_saved_keeps_its_document`.
