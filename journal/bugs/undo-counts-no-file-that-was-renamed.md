# `--undo` counts no file that was renamed

**Found by.** The second tester of recent fixes to folders and links, a model.

**How it showed.** Thirty overwrites were held, and a colleague renamed their folder. `deletions --undo` discarded the noise, fetched the files, and
said that it had brought back none.

**Cause.** `undo_overwrites` in the folder's `overwrites.rs` counts only the paths that the space still has. That came with
[the fix for renamed overwrites](undo-publishes-renamed-overwrites.md), to count no file twice.

**Fix.** It also counts the paths that the index had before the undoing.

**Cost.** None.

**Tests.** The case of this name.
