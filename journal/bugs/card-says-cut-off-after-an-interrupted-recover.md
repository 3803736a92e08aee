# A card says `cut off` after an interrupted `recover`

**Found by.** A tester, a model.

**How it showed.** An admin deletes her home, runs `recover`, and stops it during the download. Her old card says `cut off`, and the laptop then fetches files that it never had.

**Cause.** `recover` [told the cards](card-says-cut-off-of-a-home-that-the-kit-let-in.md) only after it had fetched every file. That needs only the logs.

**Fix.** It reads the logs and tells the cards first, before it asks about other admins.

**Cost.** Those questions come after the logs are read. A recovery that is stopped during that reading still leaves the word to the next `sync`, `status` or `run`. A second `recover`
refuses as before, and now names `sync`.

**Test.** The case of this name, which failed before the fix.
