# A zip from a Mac needs attention for ever

**Found by.** A tester, a model.

**How it showed.** Each `__MACOSX/.../._NAME` was listed as a possible document.

**Cause.** Such a file was known only by a size of 4,096 bytes, or by a `NAME` beside it.

**Fix.** Before one is listed, its first four bytes are read, in a folder and a mount alike.

**Test.** [The case of this name](../../tests/cases/ignore-rules/zip-from-a-mac-needs-attention-for-ever.py).
