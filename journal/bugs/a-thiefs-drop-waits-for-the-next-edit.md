# A thief's drop waited for the next edit

**Found by.** A developer, a model, by reading.

**How it showed.** A stolen admin dropped a live version, which changed nothing. Long after `done` somebody edited the file, and its earlier version left the history at once.

**Cause.** A drop [waits until its version is superseded](backdated-drop-splits-readers.md), and nothing ended that wait.

**Fix.** The closing that shuts a device out voids its drops of versions that are still live. An admin that finds one writes the archive anew, for those who join later.

**Cost.** One small row for each drop that waits. Drops that an earlier release had read still wait.

**Tests.** `a_thiefs_drop_of_a_live_version_does_not_take_it_at_an_edit_after_done`.
