# Restoring a version of a file in conflict gives the other side

**Found by.** The tester of the core under load, a model, whose newcomer restores old versions at the end of a run.

**How it showed.** `restore FILE --version V` said "restored" and exited 0. FILE then held what its conflict copy had held, on every device, and V was
a new conflict copy. The second release gets it right.

**Cause.** `Rewrite::in_order_of_rank` was written for `restore --at`, where each side goes back and should keep the rank that it had. It runs for a single
version too. The side that stays outranks any old version, so it is saved again ahead of the one that was asked for.

**Fix.** Only `restore --at` and `undo` order by rank.

**Cost.** None.

**Tests.** The case of this name.
