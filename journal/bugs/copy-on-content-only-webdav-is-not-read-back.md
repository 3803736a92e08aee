# A copy on a WebDAV server for content only was not read back

**Found by.** A model that tried to break the new reading back of puts. That change had caused it.

**How it showed.** The server changed one bit of an upload. `check --repair` said that it had mended the film, and no store had it. `store add` exited 0 over such a copy, and the film went with the first server.

**Cause.** To spare a drive's requests, the store's client read nothing back on a store for content only. The engine was to do that, but it reads back only a save, and a move only before it deletes. A repair and `store add` delete nothing.

**Options.** Having each of those callers read back would leave the next caller to forget it.

**Fix.** The client reads back every put of a move or a repair there too. Only records are spared.

**Cost.** A move on such a store downloads each copy once more.

**Tests.** `repair-that-a-content-only-webdav-spoils-exits-0` and `store-add-exits-0-over-a-spoiled-copy-on-content-only-webdav`.
