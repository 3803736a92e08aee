# copy-overwrites-originals-last-save

**Found by.** An admission in the project's own records, shown on the real programs by a developer, a model.

**How it showed.** A copy of a laptop began to sync just as the original saved a file and was switched off. That file reached nobody.
In the simulator, a put of the original's that landed after the copy had taken over was also called saved, and read by nobody.

**Cause.** The copy claimed the log by putting an entry in it, at a position that a stale store still showed empty. And nothing
tied the original's look at that position to the moment of its acknowledgement.

**Fix.** The claim is a [mark](../copies.md#the-seat) of its own, which overwrites no entry. A write counts only under a lease on it.

**Cost.** One new kind of stored object, which earlier releases never read. Two more gets for each 2 s in which a device writes, and a
round trip for a manifest that follows a pause and no upload. What is queued at a boot now waits 2S + 3 s too.

**What is left.** An image of a running machine, and a copy beside an original that runs an earlier release. See the same page.

**Tests.** `tests/cases/stores/copy-overwrites-originals-last-save.py`, and `crates/sim/tests/sim/seats.rs`.
