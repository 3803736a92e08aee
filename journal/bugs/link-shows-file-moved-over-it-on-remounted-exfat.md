# A link showed a file that was moved over it on exFAT

**Found by.** The tester of the daily client, a model.

**How it showed.** A synced private file was moved over a shared one and edited in place, and the drive was mounted again
before the next sync. The link gave the private text.

**Cause.** `part_replaced` trusts `is_same_file`, though the driver numbers files afresh at each mount and keeps no time of
birth.

**Fix.** Without a time of birth, an equal inode proves an edit only within one mount. Otherwise the file is
[compared with its last version](../edit-or-replacement.md), as after an editor's save.

**Cost.** On such disks a file that is wholly rewritten in place just after a mount needs `share` again.

**Tests.** The case of this name.
