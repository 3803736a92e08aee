# An edit in place on exFAT ended a link

**Found by.** The tester of the last fixes, a model.

**How it showed.** A colleague wrote a shared report in place on an exFAT drive, and deleted an unrelated file of about its new
size. The link said for good that the report was deleted. The last release follows the edit.

**Cause.** Since 69ec27f6, `part_replaced` trusts no inode on a disk without times of birth, even within one mount. So every edit
of a linked file there goes to `is_more_like`, where sizes decide if no bytes are in common.

Four appended bytes end a link too, if a file in another folder is deleted within the same second, probably by way of
`left_at_once`. The case does not show that.

**Fix.** None yet.

**Tests.** The case of this name, which is expected to fail.
