# `undo` brought back what a colleague had replaced

**Found by.** The tester of revocation and the tester of the manual's steps, models.

**How it showed.** The version from before a colleague's edit returned as a conflict, and often took the name. A file
that a colleague had renamed or deleted came back too.

**Cause.** The thief's merge led back both to the colleague's version and to its parent, and both were restored.

**Fix.** Only the newest sound versions are restored, and none that a colleague has deleted.

**Cost.** None.

**Tests.** The cases `undo-reverts-colleagues-edit`, `undo-revives-what-a-colleague-replaced`.
`undo_keeps_what_a_colleague_did_to_a_file_that_the_thief_edited`.
