# A link showed a file that was moved over it on exFAT

**Found by.** The tester of the daily client, a model.

**How it showed.** A synced private file was moved over a shared one and edited in place, and the drive was mounted again
before the next sync. The link gave the private text.

**Cause.** `part_replaced` trusts `is_same_file`, though the driver numbers files afresh at each mount and keeps no time of
birth.

**Fix.** An equal inode proves an edit only on a disk that keeps times of birth. Elsewhere the file at a linked path is compared
with those that have vanished, as after an editor's save.

**Cost.** On such disks that comparison now judges edits in place too, so `deleting-another-file-ends-link` can strike those.

**Tests.** The case of this name.
