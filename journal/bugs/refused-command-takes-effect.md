# A refused command took effect

**Found by.** The testers of folders and of open leads, both models.

**How it showed.** In a pause, `get` left wishes that undid later deletions, `evict` stopped following, and `deletions` said that nothing was held. So
it did for a missing folder.

**Cause.** Each acted, or answered, before it learned that the folder was stopped.

**Fix.** They ask first. An `evict` that fails before it removes anything follows again, and a `get`'s wishes for held files end with it.

**Cost.** None.

**Tests.** In `tests/cases`: `refused-get-undoes-later-deletions`, `refused-evict-stops-following`, `paused-deletions-says-nothing-is-held`,
`deletions-says-nothing-is-held-of-a-missing-folder`.
