# A backup opened the space after `init`, `join` and `travel`

**Found by.** The tester of the daily client, a model.

**How it showed.** A device started anew under the same names and joined on the same folder, as the manual advises for a
damaged device file. `travel` then exited 0 with no warning, and a backup of the earlier home fetched a later file.

**Cause.** `own_entries_with_keys` goes by the tag, which `init` draws afresh. The folder's marker named the earlier entry,
and the join forgot that.

**Fix.** `travel` and `passphrase` name each other device that has the same names and may have keys, and the revocation that
ends that. They cannot destroy its pickups, which only the lost device file and the admins can name. They do not refuse, since
two computers may well share a name.

**Cost.** A true namesake gets a warning that does not apply. An earlier entry under other names is not found.

**Tests.** The case of this name, which failed before the fix.
