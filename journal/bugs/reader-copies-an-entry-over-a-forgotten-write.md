# reader-copies-an-entry-over-a-forgotten-write

**Found by.** An admission in the project's own records, shown in the simulator by a developer, a model.

**How it showed.** A write was left on one home only, and its restored author had put other entries past it on the other two. A reader found
those on one home, could not copy them to the second, and put them over the write on the third.

**Cause.** When the copy to a home that lacked an entry failed, the reader tried every other home, heard or not.

**Fix.** It asks the others first, and copies only to one that has said it has nothing there.

**Cost.** One more round trip when that first copy fails.

**What is left.** Such a write shows only once its author runs or its epoch is closed. Until then a quorum of the homes has a whole log that says nothing of it.

**Tests.** `crates/sim/tests/sim/witnesses.rs`, and `tests/cases/restores/reader-copies-an-entry-over-a-forgotten-write.py`.
