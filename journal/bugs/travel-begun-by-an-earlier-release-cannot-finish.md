# A `travel` that an earlier release began cannot finish

**Found by.** A tester of [the farewells](travel-again-believes-an-empty-mount-point.md), a model, by trying the cost that their fix names.

**How it showed.** Release 0.3.0 lost its connection during the last deletion of `travel`. After an update, `travel` exited 75 each time, and said that the store's disk
might not be mounted. Before farewells it finished.

**Cause.** Both programs note the same step, that only the last pickup is left. Today's takes that to mean that it has left farewells.

**Fix.** With one home store, the departure flag counts as a farewell. Release 0.3.0 put that under a lease, so the place had just served the pickup.

**Still open, and why.** With several, that release put the flag on an empty mount point too, under a lease from another store. Once the share is deleted, both places show
the flag and nothing else that a ticket names. Believing it could leave a share on the unmounted disk. `travel` names `--offline`, which works, and the device must then be revoked.

**Tests.** The case of this name, which failed before the fix. `travel-begun-by-an-earlier-release-cannot-finish-on-two-stores` is expected to fail, and tries the way on.
