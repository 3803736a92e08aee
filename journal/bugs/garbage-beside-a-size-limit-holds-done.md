# Garbage held `done` for good on a store that limits an object's size

**Found by.** A model that tried to break the trial of [records that do not open](../unreadable-records.md). That change had caused it.

**How it showed.** A store answered 413 above 50 MB. Seven bytes at the end of a lost laptop's log then kept `revoke` from ever saying `done`, and it asked for room.

**Cause.** A closing's trial is of 64 MiB, and falls back to a blob's size where a store rejects so large an object. But the stores' clients report 413 as a kind of being full.

**Options.** Falling back on any full store would pass a proxy that blocks only what is over 16 MiB, and such a store may well hold a larger entry.

**Fix.** The trial knows that one error, which is now `StoreError::no_large_objects`. It costs nothing.

**Test.** `garbage-on-a-store-with-a-size-limit-holds-done-for-good`.
