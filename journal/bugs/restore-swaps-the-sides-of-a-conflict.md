# `restore` and `undo` swapped the sides of a conflict

**Found by.** The tester of the client, a model, going back to a moment at which a conflict stood.

**How it showed.** After `restore --at` or `undo`, about half of the files that had had a conflict copy held that copy's text, and the new
copy held theirs. Both commands exited 0.

**Cause.** Each side is saved as a new version at the one path. Their new ids decide which gets the name, and nothing makes that the side
which had it.

**Fix.** The sides of one path are saved as one knot, in the order of their old ranks, and the engine gives the first a higher generation
(`past/ranks.rs`, `rank_in_order`). If only the copy comes back and would pass the file, the file is saved again with it.

**Cost.** That file gets a version with the same content, and is listed as restored. No change of format.

**Tests.** In `tests/cases`: `restore-swaps-the-sides-of-a-conflict`.
