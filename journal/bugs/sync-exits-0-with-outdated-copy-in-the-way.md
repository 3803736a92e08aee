# `sync` exited 0 while an outdated copy kept a document out of the folder

**Found by.** The tester of the core under load, a model, with operators' commands in random order.

**How it showed.** A folder came back from a backup that was older than the history period. Its copy of a story was skipped
as outdated. The present story, and every later edit of it, stayed out of the folder, and each `sync` exited 0 with nothing under `waiting`.

**Cause.** `Step::Skip(SkipReason::Outdated)` takes the place of the whole step for that path, so nothing is fetched there.
`check_placed` counts that reason as no failure, whether or not the space has a document at the path.

**Fix.** Such a file fails `sync` with 75 and its next step, until its user has saved it again or moved it away. It cannot be replaced, since
nothing shows that the space ever held its bytes.

**Cost.** `sync` also exits 75 for one that is in nothing's way, which may be unsaved work.

**Tests.** In `tests/cases`: `sync-exits-0-with-outdated-copy-in-the-way`.
