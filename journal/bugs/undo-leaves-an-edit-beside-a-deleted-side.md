# `undo` leaves a thief's edit beside a deleted side of a conflict

**Open.**

**Found by.** The simulator: `thief` 4103001282 at `1110c933`. A model traced it.

**How it shows.** A file is in conflict. A thief edits one side and deletes the other. A colleague's file then comes to that path without replacing either, as when
her rename crosses the file's arrival, and keeps the name. `undo` leaves the thief's edit, which is now a conflict copy. It does name it, as one that someone has changed since,
though nobody has. No version is lost.

**Cause.** `spare_successors` takes the deleted side for a file whose [name was given to another](undo-displaces-colleagues-new-file.md). It then spares every rewrite of that path, and
so the edit's too.

**Fix.** None was tried, for lack of time. Both the rewrites and their fates are matched by path, and would have to be matched by version. A database's logs must still stay with it.

**Tests.** In `crates/sim/tests/sim/traced.rs`: `limit_undo_leaves_an_edit_beside_a_deleted_side_whose_name_a_colleagues_file_has_taken`. Without the deletion the edit is undone, as
`undo_takes_back_an_edit_whose_name_a_colleagues_file_has_taken` shows. It was not tried on the real program.
