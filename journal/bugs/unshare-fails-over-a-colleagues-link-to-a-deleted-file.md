# `unshare` failed over a colleague's link to a deleted file

**Found by.** A tester of the earlier fixes, a model.

**How it showed.** An editor deleted a shared file and wrote another within the hour. On a device that did not keep his link, `unshare` of the new file exited
1.

**Cause.** The new file may be the old one renamed, and only a keeper could see that the link showed nothing.

**Fix.** A keeper says in a remark that a link has nothing left of a deleted file, once every store has taken the deletions and S has passed.

**Cost.** One manifest for each deletion of a shared file. A space of format 2 has no remarks, and still gives the refusal.

**Tests.** The case of this name, which failed before the fix.
