# `evict` misses a folder that a colleague has just renamed

**Found by.** The tester of clients and connectors, a model.

**How it showed.** `evict sources` exited 0 and warned that the space has nothing there. The files had only moved on the disk, to the name
that a colleague had given the folder since the last sync.

**Cause.** `evict` reads the news first. The files that it holds then move to the new name, since `escape_of_evicted` carries no choice for a held file.

**Fix.** `evict` notes which documents the disk has there before it syncs. If it then holds any of them elsewhere, it names them and exits 1. It does
not evict the new place by itself, since that can hold more than the user meant.

**Cost.** One more look at each file that is to be evicted.

**Tests.** The case of this name, which failed before the fix.
