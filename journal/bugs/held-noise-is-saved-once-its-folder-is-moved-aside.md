# Held noise was saved once its folder was moved aside

**Found by.** A tester, a model.

**How it showed.** With 30 files held, the user ran `mv desk damaged; cp -r templates desk`. A folder saved the noise unasked. In a mount the templates replaced the stories, and `--undo` brought back none.

**Cause.** A folder judged a moved file only if its old path was empty. In both, a new file at the old path went on from the held file's saved version.

**Fix.** A folder also judges a file whose old path has another. In both, what has taken a held file's place is saved as a document of its own, beside the saved version.

**Not chosen.** The new files could wait for the answer, but an undo would then have to discard them or find the stories a place. Saving the move with the old bytes would need the stores to lend those, which they may not.

**A wrong guess.** Following the held file by its inode was not enough. A second tester wrote [the noise by way of a temporary file](../../tests/cases/folder/held-noise-with-a-new-inode-is-saved-once-its-folder-is-moved-aside.py),
and no later process knew that inode. So a folder now keeps both whenever a held path has a sound file with another inode than the recorded one.

**What stays.** Such noise is then saved under its new names as new files, which replace nothing. Noise that came as a new file, and whose folder is replaced before any look, was never held: the templates count as edits.

**Cost.** Each such pair is a conflict, even if the user then confirms the held files. So is a held file that an editor mends by saving a new one over it.

**Tests.** [`held-noise-is-saved-once-its-folder-is-moved-aside`](../../tests/cases/mount/held-noise-is-saved-once-its-folder-is-moved-aside.py), and `nothing_replaces_the_saved_version_of_a_held_file_that_has_moved` in `crates/folder`.
