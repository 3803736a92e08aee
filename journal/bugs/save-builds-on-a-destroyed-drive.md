# save-builds-on-a-destroyed-drive

**Found by.** The tester of the operator's tools, a model.

**How it showed.** After `store destroyed`, a writer that held the last copy stayed `in-sync`, and built an edit on the lost chunks. `store remove` exited 0 although a lender had lost a file.

**Cause.** A loss was noted only on the disk of the device that found it.

**Fix.** It is [told in a remark](../../docs/design/repair.md#telling-of-losses). Believing that word would let one bad read, or a thief, call whole files lost everywhere. Having every device check it would cost a large space millions of requests. So only admins and holders check. `store destroyed` and the last `lender off` end by looking for every file.

**Cost.** An upload that was ever told lost is not reused, so the next edit of its files is sent whole. Those two commands make one get for each blob.

**Tests.** In `tests/cases`: `save-builds-on-a-destroyed-drive` and `store-remove-misses-a-lost-vaulted-file`.
