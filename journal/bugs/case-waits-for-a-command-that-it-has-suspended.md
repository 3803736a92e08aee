# A case waits for a command that it has suspended

**Found by.** CI, once. Twelve reruns passed.

**How it showed.** `demoted-bundler-deletes-everyones-small-files` failed last of all, and printed nothing, as a case does whose time is up.

**Cause.** By reading: the case suspends the laptop when it bundles, while it waits for the `role` command there that brings that about. If the command is the
slower, it is suspended too, and nothing wakes it. The fault is the case's. The seven other cases that suspend a device from a store's hook wait for no command of that device.

**Fix.** The command runs in a thread, as in the case's sibling. Its checks are the same. A case whose time is up now prints where it was, and CI repeats its failures last.
