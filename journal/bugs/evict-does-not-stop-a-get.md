# `evict` did not stop a `get`

**Found by.** The tester of the folder, a model.

**How it showed.** A film was fetched to its end, and then read back, before it was removed.

**Cause.** Only what had been followed was recalled. The wish of an ended `get` lived on.

**Fix.** `evict` drops the wishes in its scope, and recalls their downloads.

**Cost.** None. A new version of a file that is here already is still fetched before that is evicted.

**Tests.** The case of this name.
