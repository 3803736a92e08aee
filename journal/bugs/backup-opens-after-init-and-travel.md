# A backup opened the space after `init`, `join` and `travel`

**Found by.** The tester of the daily client, a model.

**How it showed.** A device started anew under the same names and joined on the same folder, as the manual advises for a
damaged device file. `travel` then exited 0 with no warning, and a backup of the earlier home fetched a later file.

**Cause.** `own_entries_with_keys` goes by the tag, which `init` draws afresh. The folder's marker named the earlier entry,
and the join forgot that.

**Fix.** At first both commands only warned. Now an entry that has this device's names, or that the folder's marker named, counts as its own
earlier one until it is seen to save something. `travel` then refuses and `passphrase` exits 1, until an admin has revoked it. The
device cannot do that itself: only the lost device file and the admins can name those pickups.

**Cost.** A true namesake, or the device whose folder was copied, holds both commands up until its next save. An earlier entry with
other names and another folder is not found. One whose backup has saved since gets only the warning.

**Tests.** The case of this name, which failed before the fix.
