# A link showed a file that was moved over it on exFAT

**Found by.** The tester of the daily client, a model.

**How it showed.** A synced private file was moved over a shared one and edited in place, and the drive was mounted again
before the next sync. The link gave the private text.

**Cause.** `part_replaced` trusts `is_same_file`, though the driver numbers files afresh at each mount and keeps no time of
birth.

**Fix.** None yet.

**Tests.** The case of this name, which is expected to fail.
