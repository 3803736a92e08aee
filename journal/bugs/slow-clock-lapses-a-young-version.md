# slow-clock-lapses-a-young-version

**Found by.** The tester of compaction, a model.

**How it showed.** A version that was replaced seconds before was unlisted for good, because its blob was away during one `check`.

**Cause.** Its age was taken from the date that the replacing device gave.

**Fix.** It is measured as compaction measures it. `check` lists again what was unlisted too early.

**Cost.** A device that has just joined reports a version as damaged, for one history period, if a lost admin deleted it on full stores and never said so.

**Tests.** `tests/cases/history/slow-clock-lapses-a-young-version.py`.
