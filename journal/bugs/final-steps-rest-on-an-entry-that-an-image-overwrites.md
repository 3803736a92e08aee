# final-steps-rest-on-an-entry-that-an-image-overwrites

**Found by.** An admission in the project's own records, reproduced by a developer, a model.

**How it showed.** `travel` removed a folder whose last save an image had overwritten. An admin's image compacted a version away, and its twin then overwrote the deletion. A move deleted a blob's old copy while the new one lay under keys that a twin's grants then hid.

**Cause.** Each acted on an acknowledgement. `travel` asked only whether some entry was there.

**Fix.** A departure, and a compaction that drops anything, first read back the entries that they rest on (`outlast_twins`). An admin whose own epoch has not drained deletes no moved blob for 2S + P, and then reads its grant back.

**Cost.** Up to 2S + 3 s for `travel` and `forget` just after a write, and for `compact` just after an edit. A rotation in the middle of a move holds its issuer's deletions for 2S + P.

**Tests.** The case `travel-leaves-as-an-image-overwrites-its-last-save`; `images::a_compaction_frees_nothing…` and `images::a_move_keeps_the_old_copy…`. The checker's excuse for a copy's compaction is gone.
