# `travel` forgot a folder that was away during `attach --from`

**Found by.** The tester of the daily client, a model.

**How it showed.** The old folder was missing while the space was attached elsewhere, as when its drive is not mounted. It
came back, and `travel` exited 0 with all its files left.

**Cause.** `reattach` notes a leftover only if the old folder's marker can be read at that moment.

**Fix.** None yet.

**Tests.** The case of this name, which is expected to fail.
