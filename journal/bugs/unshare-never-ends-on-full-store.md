# A link on a full store could not be ended

**Found by.** The tester of vaults and links, a model.

**How it showed.** `unshare` stayed pending, and the link went on opening.

**Cause.** Nothing was deleted until the notice had been put.

**Fix.** If the notice fails, the copy is deleted first and the notice tried again. If the store is still full, the
keeper waits 30 s more, in which the others read of the end in the log, and goes on.

**Cost.** With no notice, a keeper that is cut off from the news and finds room can put an edition after `done`. It
deletes that when it reads of the end.

**Tests.** The case `unshare-never-ends-on-full-store`.
