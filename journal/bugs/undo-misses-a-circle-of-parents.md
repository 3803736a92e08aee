# `undo` missed a circle of parents

**Found by.** An admission in the project's own records. A developer, a model, found the second way by reading.

**How it showed.** A stolen writer made a file vanish, and `undo` named nothing. It signed a version under an id that compaction had dropped, with the present version as its parent. Or it
signed two new versions that name each other.

**Cause.** The first passed for a version that had arrived after its drop, which also took the file's history out of the list. The second left no live version, and `undo` starts from those.

**Fix.** A device remembers which dropped versions it has yet to see. Any other under a dropped id is a rival, and what it supersedes gets a deletion in its signer's name. `undo` takes a
suspect version that descends from itself for a deletion.

**Cost.** None in requests. The circle still deletes the file until then, as its writer may.

**Tests.** `undo_takes_back_a_circle_of_new_versions` and `undo_takes_back_a_circle_through_an_id_that_compaction_has_dropped`.
