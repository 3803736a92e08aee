# A version was on the disk under two names, and one change took both

**Found by.** The folder's random test, seeds 30015, 30581 and 21165.

**How it showed.** A user moved a conflict copy just as it won its file's name, and it appeared there too.
Writing over that one, or deleting the other, removed both.

**Cause.** A version got its new name whether or not it had left its old one. Only one direction had a guard,
and only against a deletion.

**Fix.** It gets a new name only in the job that takes it from its old one (`doubles.rs`).

**Cost.** None.

**Tests.** In `crates/folder/src/tests`: `parting.rs`.
