# On full stores, a change of keys waited for room, and `compact` for the change of keys

**Found by.** The tester of the stores, a model. Another model found the same with an old change of role.

**How it showed.** `revoke` stayed at `cut off`, and `compact` exited 75, though four fifths of the stores was garbage.

**Cause.** Compaction refused from the moment that a revocation was asked for until its move was over, and while any
older epoch was open. Both steps need room first.

**Fix.** Garbage is dropped and deleted during a change of keys too. Only the word that it is freed waits for the end,
when it is deleted once more. Publishing that word at once would be simpler, but a helper that has not read it can
still copy the blob into a later epoch, where no move would look for it again.

A lost laptop is often what holds the garbage back, and only a closing used to release its view. Now a device that the
compactor has cut off holds nothing back, once its logs have been read on every home store S later.

**Cost.** A move looks three times for each blob that was deleted under it. Compaction still waits during a fork and an
upgrade, and leaves a revoked device's unfinished uploads until the move is over.

**Tests.** The cases `full-stores-deadlock-revoke-and-compact`, `old-role-change-blocks-compact-on-full-store` and
`absent-laptop-holds-the-room-for-its-revocation`, and the simulator's
`garbage_that_is_compacted_at_any_moment_of_a_revocation_goes_for_good`.
