# Swapping the sides of a conflict loses the chosen one

**Found by.** The tester of the last fixes to logs and homes, a model, with every pair of 25 changes.

**How it showed.** One user deleted or renamed the side that had the name. Another, before syncing, swapped the contents of the original and the conflict copy.
Only the side that he had rejected was left in any folder, and `sync` exited 0. A swap by renames does the same if the news reaches `run` just then.

**Cause.** As in [an earlier bug](settling-as-news-arrives-deletes-both-sides.md), the name adopts the copy's version, while the copy's path still has a record
of it. `has_taken_its_name` in round.rs kept a deletion of that path from taking the version, but an edit there still replaced it. So would a move to or from it.

**Fix.** That check now runs once, on every knot that is about to be saved. The copy's record is dropped, and its file is a new document. For the other order,
in which a job is already saving the copy, the name waits for that job before it adopts anything.

**Rejected.** Asserting in `Index::commit` that no version has two records. That is not true of correct runs: the name adopts while an untouched copy
is still to be removed, and a job may place a copy and then fail to replace the name. Dropping the copy's record at the adoption would make it true of the
first, and would publish every such untouched copy as a new file.

**Tests.** The case of this name, and `tests/swaps.rs` in the folder crate, with five changes to the copy against two ends of the other side.
