# `undo` leaves a thief's edit beside a deleted side of a conflict

**Found by.** The simulator: `thief` 4103001282 at `1110c933`. A model traced it.

**How it showed.** A file is in conflict. A thief edits one side and deletes the other. A colleague's file then comes to that path without replacing either, as when
her rename crosses the file's arrival, and keeps the name. `undo` leaves the thief's edit, which is now a conflict copy. It does name it, as one that someone has changed since,
though nobody has. No version is lost.

**Cause.** `spare_successors` takes the deleted side for a file whose [name was given to another](undo-displaces-colleagues-new-file.md). It then spares every rewrite of that path, and
so the edit's too.

**Fix.** Rewrites and their fates are matched by the version that ends a change. Where a log is among them, all sides of that database still stay together.

**Tests.** `undo_takes_back_an_edit_beside_a_deleted_side_whose_name_a_colleagues_file_has_taken`, which was an expected failure.
