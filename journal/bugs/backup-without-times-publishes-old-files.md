# A backup that was copied over the folder without times published old files

**Found by.** The tester of the daily client, a model.

**How it showed.** After `cp -r` of a backup over the folder, a file that a colleague had deleted came back for everyone, and
an old version arrived as a conflict copy.

**Cause.** The marker kept its inode, so `adopt_if_of_other_age` chose `OtherAge`, under which a copy must have its version's
time.

**Fix.** `Dating::beside` is the one place that says what a copy is: a marker with a new inode, or one of another age that was written over.
The files of both are known by their bytes alone.

**Cost.** None beyond that of any other copy.

**Tests.** The case of this name.
