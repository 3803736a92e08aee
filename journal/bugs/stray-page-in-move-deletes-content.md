# stray-page-in-move-deletes-content

**Found by.** The tester of the connectors, a model.

**How it showed.** One get during a revocation was answered by a login page, a JSON error or half the body. The file was
then in no store, under `done`.

**Cause.** A piece that did not open counted as absent, and a move took one absence for "moved already" and deleted the
name. Recalls, emptying and sweeps did the same.

**Fix.** All four go through `blobs/absence.rs`: see [what an answer proves](../what-an-answer-proves.md). The web
connectors also take JSON, XML and a page with a byte-order mark for an outage.

**Cost.** A blob that is really lost holds its piece up for 2S, and at least 2 s. A resumed move downloads what it had
moved.

**Tests.** In `tests/cases`: `stray-page-in-move-deletes-content`. In the simulator: `lies::`. Also the case
`gateway-answers-wrongly-once`.
