# A backup opened the space after `init`, `join` and `travel`

**Found by.** The tester of the daily client, a model.

**How it showed.** A device started anew under the same names and joined on the same folder, as the manual advises for a
damaged device file. `travel` then exited 0 with no warning, and a backup of the earlier home fetched a later file.

**Cause.** `own_entries_with_keys` goes by the tag, which `init` draws afresh. The folder's marker named the earlier entry,
and the join forgot that.

**Fix.** None yet.

**Tests.** The case of this name, which is expected to fail.
