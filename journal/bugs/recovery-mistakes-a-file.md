# Finishing an intent mistook one file for another

**Found by.** The random test of mishaps, seeds 23003, 23136 and 23474.

**How it showed.** After a kill in a move over another file, the overwritten text was published again.

**Cause.** The staged name still described the file that had moved, so what lay there passed for a user's
save. In a copied folder, an old file with the new one's size and time passed for that.

**Fix.** A displaced file is named after itself, any file that the intent knows is no save, and the removal of
leftovers is flushed. A file that may be the old one counts as that.

**Cost.** One more rename for a move over a file.

**Tests.** In `crates/folder/src/tests`: `mishaps.rs`.
