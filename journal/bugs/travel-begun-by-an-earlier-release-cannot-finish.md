# A `travel` that an earlier release began cannot finish

**Found by.** A tester of [the farewells](travel-again-believes-an-empty-mount-point.md), a model, by trying the cost that their fix names.

**How it showed.** Release 0.3.0 lost its connection during the last deletion of `travel`. After an update, `travel` exited 75 each time, and said that the store's disk
might not be mounted. Before farewells it finished.

**Cause.** Both programs note the same step, that only the last pickup is left. Today's takes that to mean that it has left farewells.

**Still open, and why.** A new step in the device's file would tell the two apart, but it would bring back the false success on an empty mount point for this one run,
and earlier releases could not read that file. No fix was tried. `travel` names `--offline`, which works, and the device must then be revoked.

**Tests.** The case of this name is expected to fail, and tries the way on.
