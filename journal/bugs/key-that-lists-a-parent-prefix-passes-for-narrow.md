# key-that-lists-a-parent-prefix-passes-for-narrow

**Found by.** The tester of stores, a model.

**How it showed.** `done` came at once, while the laptop's key listed every object through the prefix above the space's.

**Cause.** The trial used the space's own prefix, and none.

**Fix.** It tries each prefix above, with and without its slash, and the empty one.

**Cost.** Three requests more in each trial, and six for each level.

**Tests.** The case of this name, which failed before the fix.
