# A backup that was copied over the folder without times published old files

**Found by.** The tester of the daily client, a model.

**How it showed.** After `cp -r` of a backup over the folder, a file that a colleague had deleted came back for everyone, and
an old version arrived as a conflict copy.

**Cause.** The marker kept its inode, so `adopt_if_of_other_age` chose `OtherAge`, under which a copy must have its version's
time.

**Fix.** None yet.

**Tests.** The case of this name, which is expected to fail.
