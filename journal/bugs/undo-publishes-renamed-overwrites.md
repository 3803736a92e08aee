# `deletions --undo` publishes overwritten files that were renamed

**Found by.** The tester of clients and connectors, a model.

**How it showed.** Thirty files turned into noise and were held. Their folder was renamed, and `deletions --undo` then brought the
originals back and sent the noise to everyone. Nothing was lost.

**Cause.** The brake on overwriting holds paths. After the rename the old paths are held deletions. Once those are undone, the noise at the
new paths replaces nothing, so it is saved as new files.

**Fix.** The hold follows a held file to its new name, and the index keeps it there for as long as the file is noise or empty. `--undo` discards
the overwritten files before it fetches the deleted ones.

**Cost.** Such a file is listed twice, as a held deletion and as a held overwrite, and `--undo` discards it under its new name too. One that is noise only
in parts is known by its old version, so it is saved as a new file if `get` or `restore` first brings that back. Noise that is renamed before it was
ever held is still saved as a new file, while the deletion is held.

**Tests.** The case of this name, which failed before the fix, and two tests of renamed files in crates/folder/src/tests/brakes.rs.
