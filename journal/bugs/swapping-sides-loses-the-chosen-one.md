# Swapping the sides of a conflict loses the chosen one

**Found by.** The tester of the last fixes to logs and homes, a model, with every pair of 25 changes.

**How it showed.** One user deleted or renamed the side that had the name. Another, before syncing, swapped the contents of the original and the conflict copy.
Only the side that he had rejected was left in any folder, and `sync` exited 0. A swap by renames does the same if the news reaches `run` just then.

**Cause.** As in [an earlier bug](settling-as-news-arrives-deletes-both-sides.md), the name adopts the copy's version, while the copy's path still has a record
of it. `has_taken_its_name` in round.rs keeps a deletion of that path from taking the version, but an edit there still replaces it.

**Fix.** None yet.

**Tests.** The case of this name.
