# Replacing a project publishes its ignored files

**Found by.** A model that tested the fix for [deleted rule files in busy folders](deleted-rule-file-counts-on-in-a-busy-folder.md). That fix brought it in.

**How it showed.** After `rm -r project && cp -r` beside `run`, a colleague had a file that both the old and the new rule file named.

**Cause.** `keep_lingering` drops a deleted rule file as soon as a survey finds nothing that it covers, though the folder is being filled again.
Nor does the folder count as new, since the space still has files in it.

**Fix.** Beside `run`, such rules stay until the folder has been still for 11 s. `sync` does not wait for that.

**Tests.** The case of this name.
