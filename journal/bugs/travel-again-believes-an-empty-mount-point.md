# `travel` that is run again believes an empty mount point

**Found by.** A tester of the earlier fixes, a model.

**How it showed.** A store crashes during `travel` and comes back without its disk. The second `travel` exits 0, and a backup opens the space once the disk is mounted.

**Cause.** Once only the last pickup is left, a space that cannot be opened is passed over, and so is the check of the place.

**Still open.** The first run would have to keep the name of a sign for each home beside the anchor. That was not tried.

**Tests.** The case of this name, which is expected to fail.
