# `deletions --undo` publishes overwritten files that were renamed

**Found by.** The tester of clients and connectors, a model.

**How it showed.** Thirty files turned into noise and were held. Their folder was renamed, and `deletions --undo` then brought the
originals back and sent the noise to everyone. Nothing was lost.

**Cause.** The brake on overwriting holds paths. After the rename the old paths are held deletions. Once those are undone, the noise at the
new paths replaces nothing, so it is saved as new files.

**Fix.** None yet.

**Tests.** The case of this name.
