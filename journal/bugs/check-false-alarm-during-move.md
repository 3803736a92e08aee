# check-false-alarm-during-move, check-false-alarm-after-stopped-compact, check-beside-compact-false-alarm

**Found by.** The tester of the operator's tools, a model, and the tester of load, a model.

**How it showed.** `check` exited 1 beside a move or a compaction, and after a compaction that was killed.

**Cause.** It believed one look at a blob that was partly deleted, and checked blobs that no kept version needs.

**Fix.** Whatever is not whole is looked at again after S and a reading of the logs, if anything still needs it. A blob
on the move is judged by its new copy.

**Cost.** A check that finds damage downloads the damaged objects twice.

**Tests.** In `tests/cases`: `check-false-alarm-during-move`, `check-false-alarm-after-stopped-compact`,
`check-beside-compact-false-alarm`.
