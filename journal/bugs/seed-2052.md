# Overwriting a renamed file removed its conflict copy

**Found by.** The folder's random test, with seed 2052.

**How it showed.** A file was renamed while it was losing its name to a colleague's version. Its bytes then showed under
the new name and as a conflict copy, and overwriting the first removed the second.

**Cause.** Both names stood for one version, which the save of either superseded.

**Fix.** A file whose version this disk also holds as a conflict copy is saved as a new document when it moves.

**Cost.** In that race the renamed file starts with no history.

**Tests.** `overwriting_a_file_that_was_renamed_while_it_lost_its_name_spares_the_copy`.
