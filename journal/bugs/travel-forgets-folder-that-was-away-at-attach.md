# `travel` forgot a folder that was away during `attach --from`

**Found by.** The tester of the daily client, a model.

**How it showed.** The old folder was missing while the space was attached elsewhere, as when its drive is not mounted. It
came back, and `travel` exited 0 with all its files left.

**Cause.** `reattach` notes a leftover only if the old folder's marker can be read at that moment.

**Fix.** A folder with no marker is remembered as absent, and becomes a leftover when this entry's marker shows there. Until then
`travel` deletes nothing at that path and exits 1, unless the new folder came with the marker, as one that was moved does.

**Cost.** After the old folder was deleted for good, `travel` needs `cranny forget OLD`. A copy whose original is still away at the
journey passes for a move.

**Tests.** The case of this name, which failed before the fix.
