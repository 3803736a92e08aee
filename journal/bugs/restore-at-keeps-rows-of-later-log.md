# `restore --at` left a database as it was

**Found by.** The tester of the daily client, a model.

**How it showed.** A later row was only in the log. `restore notes.db --at` exited 0 with "Nothing had to change". Restoring
its folder leaves the row too, unless `--remove-newer` is given.

**Cause.** `plan_document` compares only the main file's bytes, which are the same. The log is outside the scope, or counts
as a later file.

**Fix.** Two versions of a database are the same only if they also have the same bond with a log, or none.

**Cost.** A database that was saved again unchanged gets one more version. Logs that the two earlier releases saved have no bond, so there
the later log still has to be removed with `--remove-newer` on the folder.

**Tests.** The case of this name.
