# `status` misses a file that is renamed as it looks

**Found by.** The checker of a replay of `aged`. A tester, which is a model, [traced it](../replays-after-the-gates.md).

**How it showed.** `status` said that all was saved while a new file was not: in 13 of 316 answers with one rename each.

**Cause.** The walk in disk/walk.rs lists a directory, and passes over a name that has gone before it is looked at. It never sees the new name. The next look does.

**Open.** No fix was tried. Listing that directory again would not cover a move into one that has been walked already.

**Test.** [The case of this name](../../tests/cases/status-misses-a-file-that-is-renamed-as-it-looks.py), which is expected to fail.
