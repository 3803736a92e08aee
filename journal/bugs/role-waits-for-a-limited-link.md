# `role` waits for a limited link

**Found by.** A tester, a model.

**How it showed.** Under `limit --up`, `role` timed out while a following link's large file was copied.

**Cause.** `role` tends the space, which sees every renewal of a link through. Those had begun to heed the limit.

**Fix.** Tending a space waits for no copy that is [under a limit](link-copy-ignores-the-limit-and-the-pause.md).

**Test.** The case of this name, which failed before the fix.
