# A removal waited for ever as `replacement`

**Found by.** The folder's random test, in 18 of 3,000 seeds, just after the fix of [a version under two
names](version-under-two-names.md).

**How it showed.** A folder never came to be in sync. After the first fix, one seed in 3,000 spun while a merge ran.

**Cause.** A fetch that waited for its version's old name still counted as on its way, and took the removal
that it was paired with along.

**Fix.** Such fetches are set aside before pairing, and nothing waits for them.

**Cost.** None.

**Tests.** In `crates/folder/src/tests`: `random.rs`.

A tester, a model, met it again in a replay that ended with different folders, and wrote the case
`deleted-conflict-copy-stays-after-second-edit`.
