# Two equal sides of a conflict were merged under the copy's name

**Found by.** The tester of folders, a model. Seed 1804 of the folder's random test had shown it before.

**How it showed.** After both panes of a diff tool were saved, the original's name went, and deleting the copy deleted
the document. In the seed, a text that was moved onto an edited copy was merged away.

**Cause.** Saving a conflict copy made a version of the original whose path was the conflict name, which the merge took
for a rename.

**Fix.** A conflict copy that is edited becomes a document of its own. Moved over the original, it continues that again.

**Cost.** Two equal files stay two until the user deletes one.

**Tests.** The cases `settling-conflict-in-diff-tool-loses-file`.
`a_file_that_is_moved_onto_its_edited_copy_outlasts_a_new_one_under_its_name`.
