# The merge of a `touch` takes the name from a later edit

**Found by.** The checker of the tester of load, a model, in one of 14 runs at efbe470.

**How it showed.** One device touched a file while another edited it, and a third edited the result. A fourth had made a true conflict
meanwhile. The name then went back to the second text, and the third's edit became a conflict copy. Nothing was lost.

**Cause.** Once a document had a conflict copy on the disk, its authors merged none of its versions, so as to leave that conflict to
the user. A `touch` or a merge that crossed a later edit then stayed live. So did a crossed merge that was placed as a copy while the stores were slow.

**Fix.** A document is merged in spite of a copy if one version at a path only repeats a draft that another there has replaced.

**Cost.** One comparison of each pair of live versions, for a document that shows a conflict.

**Tests.** The case `touch-beside-a-conflict-keeps-an-old-draft`, and `a_rename_or_touch_that_crosses_autosaves_is_no_conflict`.
