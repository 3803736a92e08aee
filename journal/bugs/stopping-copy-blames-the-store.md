# stopping-copy-blames-the-store

**Found by.** An admission in the project's own records, reproduced by a developer, a model.

**How it showed.** A copy that restarted while it was stopping, with one home gone, said only that the store was unavailable.

**Cause.** It [has to wait for that store](../seeds-after-bundles.md#a-copy-that-does-not-open), and passed the store's error on.

**Fix.** The error now names the copy, and `cranny store destroyed`.

**Cost.** None.

**Tests.** `copies::a_stopping_copy_that_waits_for_a_home_says_that_it_is_a_copy`.
