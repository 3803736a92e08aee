# `status` said SAFE on the watcher's word

**Found by.** The testers of folders and of stress, both models.

**How it showed.** In a folder of over 5,000 files under `run`, a write through a memory map was called saved. After the
watcher's queue had overflowed once, so was every edit in a directory made meanwhile.

**Cause.** `status` skipped its look if no blind spot was known. An overflow started a survey, but no watch for new
directories.

**Fix.** `status` always looks, or says `NOT CHECKED`. An overflow starts a new watcher.

**Cost.** Under `run`, `status` takes as long as a survey. Above 100,000 files it says `NOT CHECKED` unless given
`--look`, where it said `SAFE`.

**Tests.** The cases `status-safe-while-watcher-missed-edit`, `safe-after-watcher-overflow` and
`directory-unwatched-after-overflow`.
