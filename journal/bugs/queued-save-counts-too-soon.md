# A queued save counted before its content was seen, or with one copy

**Found by.** The tester of the gates for blobs, a model.

**How it showed.** `run` called a queued save `in-sync` for ten seconds while no store had its blobs. Another counted with one copy of three.

**Cause.** Only a save with a waiting caller asked for its blobs before it counted, and it counted even if no answer came. The asking stopped at as many pieces as a read needs.

**Fix.** The saved part of the chain ends before a late manifest whose blobs have not been seen. That is kept on the disk. A duty asks at once, unless the save itself is about to. A blob with fewer
pieces than a save needs gets the rest.

A first attempt, b51f59b7, kept the list in memory, so a restart forgot it. Its duty also asked beside the save, and two scripts on rationed stores failed.

**Cost.** One more small get for each blob of a late save. Such a save stays queued while the only store that may have its blob is out.

**What is left.** If the stores have lost the content and the file has left the folder, the bytes are nowhere. The manifest cannot be withdrawn, since its put may have landed. So it is told as a loss.

**Tests.** `run-calls-a-queued-save-saved-before-asking`, `queued-save-is-left-with-one-copy` and `queued-save-counts-while-its-content-cannot-be-asked-for`.
