# withdrawn-repack-deletes-the-copy-that-was-kept

**Found by.** The tester of compaction, a model.

**How it showed.** A rename crossed a repack. A third person got the file under both names and deleted the new one. The repack was then withdrawn, and the file left every folder.

**Cause.** Only the two authors ended a crossed repack, and until then it was shown.

**Fix.** Every reader lets the change supersede the repack as soon as it has both. The withdrawal is still written for earlier releases, and compaction keeps the repack until then. A parting's offshoot is no longer withdrawn for a change that has since been deleted. That rule alone would not have done for repacks, since a withdrawal can cross the deletion.

**Cost.** One more look at the database for a version that arrives after its successor. A device on 0.3.0 still shows both.

**Tests.** `tests/cases/compaction/withdrawn-repack-deletes-the-copy-that-was-kept.py`.
