# A following link waited for a lender

**Found by.** A tester of the earlier fixes, a model.

**How it showed.** A reporter struck a name from a vaulted file while the lender was off. Her `--follow` link went on giving it.

**Cause.** An edition was always read from the stores, and the new version reused vaulted chunks.

**Fix.** A keeper takes the bytes from its own file, checked against each chunk's hash. One that has no such file, and finds no lender, has the link show
nothing until it can be put.

**Cost.** On a keeper with only a mount, such an edit shuts the link until the lender is back.

**Tests.** The case of this name, which failed before the fix. The keeper with no file has no test.
