# slow-helper-spoils-moved-copies-in-place

**Found by.** The testers of moves and of stores, each, a model.

**How it showed.** After a move on stores that write in place, 3 to 6 of 210 files were spoiled on all three. Through rclone, a helper's failed puts deleted a film.

**Cause.** An admin does a slow helper's pieces again, so two devices put one name. The protocol assumed that a put at worst lands.

**Fix.** A store says what a put can do to an object that is there. Where puts write in place, a move has no helpers. That includes all WebDAV, since only a probe tells those servers apart. On WebDAV and rclone a device keeps a blob in escrow before it copies it. It watches the copy for two minutes if the put failed, or if the piece was another's. Escrow alone was judged too slow for the first case: by its rate, the helper's line needs over two minutes to mend what it has spoiled.

**Cost.** Moves on such stores are one device's work. A watch reads a blob up to seven more times.

**Tests.** `tests/cases/stores/slow-helper-spoils-moved-copies-in-place.py` and `failed-rclone-put-deletes-the-moved-copy.py`.
