# demoted-bundler-deletes-everyones-small-files

**Found by.** The testers of the core and of moves, each, a model.

**How it showed.** An admin was demoted while its bundle's manifest was queued. It deleted the 560 members, and the next compaction freed the bundle. If it was restarted instead, it passed them over as a helper, and `done` was false.

**Cause.** An author applies a manifest when it queues it. Readers withheld the carried `Bundle`, and its author never judged it again.

**Fix.** Any device that has applied a bundle judges it again when it is carried, and when a closing is without it, and takes it back if later readers withhold it. While a closing has yet to decide, [the gate](../deletion-gate.md) deletes no member. The other facts that only an admin may state stay applied: they tell of deletions that were made, or of garbage. A compaction stops deleting when the keys change.

**Cost.** None in requests.

**Tests.** `tests/cases/compaction/demoted-bundler-deletes-everyones-small-files.py` and `demoted-bundler-helps-a-move-past-small-files.py`.
