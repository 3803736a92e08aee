# compact-beside-move-counts-too-few

**Found by.** The simulator's test `garbage_that_is_compacted_at_any_moment_of_a_revocation_goes_for_good`, once another
change had shifted its draws.

**How it showed.** A compaction during a move reported one blob freed, or none, of two.

**Cause.** It counted the blobs that a look had found, and a blob that is being moved can be missed in both places. And
if the move ended between its survey and its deletions, it left the count to a record that it would not write.

**Fix.** The survey alone says which way it counts. A finished upload's blobs are counted from the records, unless an
earlier compaction may have deleted them unrecorded.

**Cost.** None. It takes fewer looks at the stores.

**Tests.** That test.
