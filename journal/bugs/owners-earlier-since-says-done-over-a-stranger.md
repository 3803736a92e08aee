# An owner's earlier `--since` said `done` over a stranger

**Found by.** The tester of news and membership, a model.

**How it showed.** An admin revoked a laptop with `--since now`. Its owner then gave the true moment, and was told `done` while a member
whom the thief had let in stayed.

**Cause.** Any admin's request for the same device counted as its word on the strangers.

**Fix.** An admin says in a remark which strangers it knew of, if its user gave a moment, and its request answers for those alone. An older
program's request counts unless it is from an earlier epoch than the owner's. Epochs alone cannot order two requests from before one
rotation.

**Cost.** The admin must run `revoke --since` once more.

**Tests.** The case of this name.
