# A restore just after a change of keys strands a device

**Found by.** Drawn runs [with naps](../naps.md), which a model traced. The real program [also leaks files](restore-after-a-change-of-keys-leaves-a-save-under-done.md).

**How it showed.** Every store went back to a backup from before a revocation, and nobody ran `store restored`. A device that had not yet read its grant called its epoch abandoned,
and saw no save in the next 20 minutes, though the admin was running. That was 3 of 80 runs of any kind. In one other, such a device put the old epoch's log back just after the move had
deleted it, and the admin said `done` over that entry.

**Cause.** `secure_way_in` and `secure_commit` take a commit that is there for proof of its grants. But `spread` puts the commit again to begin the drain, and puts no grant that was
acknowledged before. Two of those three runs had several stores and a later restore. There another change of keys followed within seconds, and they were not traced further.
The admin's hourly look asks for its grants, as does `store restored`.

**Fix.** Once the markers are deleted and S has passed, the admin asks the old homes for each of its grants that leads out of the job's epochs. It also asks for the commit with any number of stores.
If either is gone, it notes that on disk and puts them back. It then waits out a drain, so that no stranded device has a lease left, and makes the full look again.

No one object could stand for the grants. They are put side by side, so a backup can have the kit's and lack another. A token after them shows nothing if the restore comes just before its put.

**Cost.** One get for each device and home in a move, beside the full look. With several stores, two more reads of the commit. A move that meets such a restore takes a drain and S longer.

**A second restore.** A model that read the code saw that the note was cleared after the drain, whatever had happened during it. Stores that lost the grants again just then left a device stranded under `done`.
Now the grants are asked for again after the drain, and it begins anew if one had to be put back, or another task has made a new note. A second thief who keeps erasing its own grant holds `done` up until it is revoked too.

**What is left.** By reading: only its issuer can ask for a grant, so another admin that finishes the move sees only the commit. A refill that puts the grants back just before that look spares the wait for the leases.
A change of keys with no move has no such look, and its stranded devices wait for the hourly one.

**Tests.** The three tests in `crates/sim/tests/sim/naps.rs` whose stores go back just after a change of keys, and [a case](restore-after-a-change-of-keys-leaves-a-save-under-done.md). Seeds 483, 520 and 562 pass.

**A fix that waits.** Commit 03b32f07 has the other admin ask for its own grant, and change the keys again if that is gone. Its simulator script fails without it and passes with it.
It was taken out again, because its only run of the cases fell in minutes when the machine was out of memory, and nobody has yet tried to break it.
A script on the real programs showed the bug in 8 runs of 10, which is too few for an expected failure.
