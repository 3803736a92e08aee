# Crossing renames of a folder held up all saves

**Found by.** The tester of the core under load, a model. A device that came back on a slow link took 50 s over 60 small changes.

**How it showed.** Two people renamed a folder of 1,000 files differently. On a link of 100 ms, small files that one of them wrote next
were still queued after a minute. Before c4b25874 they arrived in under 2 s.

**Cause.** Each stray version is given its document by a job of its own, with a manifest of its own, and those go out one after
another. The jobs share the lane of small saves, first come first served, so a user's change waits behind all of them. Merges do the same.

**Fix.** A round's merges and partings are shared among at most eight jobs, each of which saves 4 MiB of files to a manifest. They
have a lane of their own, so no change of the user's waits for a place behind them.

**Cost.** With more than eight documents at once, a merge may wait for the downloads of others in its job.

**Tests.** In `tests/cases`: `crossed-folder-renames-hold-up-saves`.
