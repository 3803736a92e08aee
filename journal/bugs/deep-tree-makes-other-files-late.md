# A deep tree made other files late

**Found by.** A tester, a model.

**How it showed.** After two chains of 2,000 folders were made, a note took over 35 s.

**Cause.** Walking, flushing, watching and examining each took every folder of a chain, and opened or matched all the folders above it again. News of a path names each folder above it.

**Fix.** Below 64 levels, a walk keeps a folder open for its subfolders, and a folder that is only on the way to another path gets no full look. A flush descends once.
The watcher asks the rules only about each new name, and the default rules see only the end of a path outside `.git`. The slowest note now takes 3 s.

**Cost.** None.

**Tests.** The case of this name.
