# An erased tag hides a mount point from a later admin

**How it showed.** A mount point was refilled and tagged, and the disk came back. Ben then became an admin. When the disk was away again, a thief erased the tags that had been told. Ben took the place for a backup, swept it and said `done`.

**Cause.** The tags that no thief can name are put while the mount point is up, for the admins of that time.

**Fix.** Once a place is known to have stood in for a store, each admin leaves a token in the store itself, under a name that only it can make. A place without it is blank (places/stand_ins.rs).

Its count was rejected for this. Counts are put in suspected places too, so the true store could be the one that lacks it.

**Cost.** A put, and a get at each look, until `store restored`. Such a store that goes back to before the token is called empty, and needs that command.

**What stays.** An admin whose first look is at the mount point, with tags and caveat erased, leaves its token there. A thief can put or erase whatever that admin could ask for.

**Test.** The case of this name, which failed before the fix.
