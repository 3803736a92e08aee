# `travel --offline` deleted another account's late write

**Found by.** A model that followed a lead from reading: that [kept files](other-accounts-open-file-is-replaced.md) outlast `travel`. They
do not, since all of `.cranny` goes.

**How it showed.** Another account's program wrote to a file that had been replaced under it. `travel --offline` exited 0, and the write was nowhere.

**Cause.** Only a sync brings such a file back, and `count_unsaved` did not look in `.cranny`.

**Fix.** It counts the kept files that have been written to, so the journey is refused as for any unsaved work.

**Cost.** One more listing.

**Tests.** The case of this name, which failed before the fix.
