# rewritten-archive-makes-a-new-save-garbage

**Found by.** The tester of compaction, a model.

**How it showed.** `compact` exited 0, and eight saved files were in no store.

**Cause.** A rewritten archive reads the versions and then the uploads, while manifests arrive. So it held uploads without their versions. A compactor that woke read that archive, and surveyed before it had read the logs.

**Fix.** The archive ends with an empty `Drop` whose `seen` is all that its writer had read by then, so compactors of every release wait. A compactor also reads the logs again after any new closing, which covers archives of earlier releases. A bundle that arrives during the pass no longer takes its members' records out.

**Cost.** One more reading of the logs in a compaction that meets a closing.

**Tests.** `tests/cases/compaction/rewritten-archive-makes-a-new-save-garbage.py`.
