# A restore just after a change of keys strands a device (open)

**Found by.** Drawn runs [with naps](../naps.md), which a model traced. The real program [also leaks files](restore-after-a-change-of-keys-leaves-a-save-under-done.md).

**How it showed.** Every store went back to a backup from before a revocation, and nobody ran `store restored`. A device that had not yet read its grant called its epoch abandoned,
and saw no save in the next 20 minutes, though the admin was running. That was 3 of 80 runs of any kind. In one other, such a device put the old epoch's log back just after the move had
deleted it, and the admin said `done` over that entry.

**Cause.** `secure_way_in` and `secure_commit` take a commit that is there for proof of its grants. But `spread` puts the commit again to begin the drain, and puts no grant that was
acknowledged before. Two of those three runs had several stores and a later restore. There another change of keys followed within seconds, and they were not traced further.
The admin's hourly look asks for its grants, as does `store restored`.

**Attempt.** None. To ask for the commit before putting it again would leave the gap between those two requests. The move should ask for the kit's grant before it deletes the markers,
with any number of stores.

**Tests.** `limit_a_restore_just_after_a_change_of_keys_strands_a_device_until_it_is_declared`, in `crates/sim/tests/sim/naps.rs`. It pins the stranding, and not the false `done`.
In drawn runs the admins now declare the restore, as the manual says, but only once the operation under way is over. Three seeds of 1,050 still meet the false `done`:
483, 520 and 562, where a stranded device puts a log entry, a commit of its own or news under the old keys.
