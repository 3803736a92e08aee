# `travel --delete-unsynced` deleted files that nobody had checked

**Found by.** The tester of the operator's tools, a model.

**How it showed.** It deleted the last copies of a laptop that a restored store had shut out, and a draft that was saved while the keys were
being destroyed.

**Cause.** A former entry's tally passed for proof that a file is stored. Later files were looked for only on a second run.

**Fix.** Files of a space that the device is not in need `--force` or `--offline`. Files from after the check need `--force` on any run, and
a yes covers none that came while it was asked. `--offline` checks again after its question.

**Cost.** A revoked device needs `--force` too.

**Tests.** `travel-deletes-last-copies-while-a-rejoin-waits` and `travel-deletes-a-save-made-as-it-ends`.
