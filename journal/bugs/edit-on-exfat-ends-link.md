# An edit on exFAT ended a link

**Found by.** The tester of the daily client, a model.

**How it showed.** A file's time was an hour ahead. A colleague saved it with an editor on an exFAT drive, and its link said
that it was deleted. The last release follows the edit.

**Cause.** `Stamp::predates` compares with the old file's time of change, which on exFAT is the time that its author gave it.

**Fix.** None yet.

**Tests.** The case of this name, which is expected to fail.
