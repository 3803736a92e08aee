# hidden-epoch-outlasts-done

**Found by.** A sweep of the simulator against a thief: seed 31401856 at `5e8e49d`.

**How it showed.** A writer saves in a stolen admin's epoch, whose commit a thief erases. That writer and every admin are then lost. The
recovered admin says `done` while the epoch's logs, blobs and bell remain, and the writer's saves are never seen. The script showed that
it needs no kit: an admin that revokes the writer too did the same.

**Cause.** The writer's report held the epoch's key, and led to no commit. The kit took that for a failed look and went on, and the device
that it let in cannot read reports to the kit. An admin ignored such a report from a revoked device, so that no thief could hold a closing up.

**Fix.** Both note the key. Before it closes, the admin looks for the commit once more after S. If there is none, it describes the epoch by
the one before it, reads its logs, carries their manifests and blobs into its own, and sweeps every store. A thief gains one such sweep for each
report, on the space's own stores only. Saying that the kit cannot tell would have been true, but nothing could ever have ended that wait.

A kit whose look for reports fails three times, a drain apart, still goes on without them.

**Cost.** A closing after such a report takes 2S and a pass over the space's names longer, and needs every store.

**Tests.** `done_covers_an_epoch_of_which_only_a_lost_writers_report_is_left`, in `crates/sim/tests/sim/branches.rs`, with and without the kit.
