# `done` rested on samples and attestations

**Found by.** The testers of moves and of known issues, models.

**How it showed.** After `done`, live keys opened 500 documents that a store had got back, some 280 that a helper had passed over, or a log entry that had landed late.

**Cause.** The admin asked for one name of each piece, two members of each bundle and the ends of the newest archive's logs. For the rest it believed helpers, and attestations from before the theft.

**Fix.** It asks for every name after the cut-off, and says so in a remark without which no device says `done`. See [the full look](../full-look.md).

**Cost.** `done` grows with the number of small saves again.

**Tests.** `done-misses-bundled-files-that-a-store-got-back`, `done-misses-a-late-entry-in-an-older-archive`, `demoted-bundler-helps-a-move-past-small-files`, `earlier-releases-done-is-believed`.
