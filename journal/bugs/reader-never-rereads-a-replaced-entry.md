# reader-never-rereads-a-replaced-entry

**Found by.** An admission in the project's own records, shown on the real programs by a developer, a model.

**How it showed.** Two readers had read different entries at the end of one log, from two copies of a device or from before and after a
restore. They showed different files until the keys changed.

**Cause.** A fork showed only in a later entry, or to its authors. No reader went back.

**Fix.** A reader reads the last entry of each log once more, 2S + 3 s or longer after it first saw it (`logs/ends.rs`). If that has
changed it knows of the fork, and carries both sides. Rotating on seeing a fork would not have helped, since nobody saw one.

**Cost.** Two gets for each log that has come to rest, for at most 16 logs in each `sync` or half minute.

**Later.** An entry that was replaced after that reading still showed only at the next closing. A reader now goes on asking: `sync` at pauses that grow eightfold up to four hours, and `run` every four hours and
when the bell rings with no news. Growing pauses took an idle `run` over its 25 cents a month. The case is `reader-misses-an-entry-that-is-replaced-late`.

**Tests.** `tests/cases/restores/reader-never-rereads-a-replaced-entry.py`, and `crates/sim/tests/sim/seats.rs`.
