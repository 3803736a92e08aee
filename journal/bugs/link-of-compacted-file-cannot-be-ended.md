# A link outlived its file's history

**Found by.** The tester of vaults and links, a model.

**How it showed.** `status` no longer listed it, `unshare` could not name it, and its copy stayed in the store.

**Cause.** Links were found by a kept version's path, and the edition for a deleted file left the earlier parts.

**Fix.** That edition deletes the parts, and a link ends by itself once nothing of its file can be restored.

**Cost.** 256 deletions on each of its stores when a shared file is deleted.

**Tests.** The case `link-of-compacted-file-cannot-be-ended`.
