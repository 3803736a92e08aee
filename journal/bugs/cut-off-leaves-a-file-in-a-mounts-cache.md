# A cut-off left a small encrypted file in a mount's cache

**Found by.** An independent check of 0.3.0, by a model.

**How it showed.** In 2 of 36 cut-offs the cache's directory stayed, with one file.

**Cause.** By reading: the closing mount writes its list of checked chunks while the directory is being removed, and that removal was tried once.

**Fix.** The cache goes first, and its removal is repeated until the directory is gone. Nothing can be written there afterwards.

**Cost.** None.

**Tests.** `a_cache_goes_though_files_are_being_added` in `crates/mount/src/places.rs`.
