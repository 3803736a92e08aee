# `evict` misses a folder that a colleague has just renamed

**Found by.** The tester of clients and connectors, a model.

**How it showed.** `evict sources` exited 0 and warned that the space has nothing there. The files had only moved on the disk, to the name
that a colleague had given the folder since the last sync.

**Cause.** `evict` reads the news first. The files that it holds then move to the new name, since `escape_of_evicted` carries no choice for a held file.

**Fix.** None yet.

**Tests.** The case of this name.
