# `exposure` misnames conflict copies

**Found by.** A tester of the pages, a model.

**How it showed.** Of two conflicts, it listed one's name twice and left the other's copy out.

**Cause.** It listed one version of each document, under the path that its author gave it.

**Fix.** It lists each live version under the name that a folder shows, and counts the files within reach likewise.

**Test.** The case of this name, which failed before the fix.
