# bystander-who-starts-editing-sees-conflicts

**Found by.** CI, once a change in the engine's requests had shifted the timing of a drawn test.

**How it showed.** Three people edited their own lines of one file, and the last to begin had a conflict copy beside it.

**Cause.** A device that has not written a document merges nothing, so it briefly shows the others' concurrent versions. If its
user began to edit just then, that copy counted as a conflict which the user had seen, and so did each one after it.

**Fix.** A copy that a bystander places after an edit of its own counts as early: placed before any merge could be tried.
Counting every one so [merged what a user had turned down](deleted-conflict-copy-is-merged-by-a-bystander.md).

**Cost.** One look at the file for each conflict copy that a bystander places.

**Tests.** `merging::authors_who_keep_editing_their_own_lines_never_conflict_or_see_them_go_back` in the folder, seed 4.
