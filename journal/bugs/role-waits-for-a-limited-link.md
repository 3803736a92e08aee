# `role` waits for a limited link

**Found by.** A tester, a model.

**How it showed.** Under `limit --up`, `role` timed out while a following link's large file was copied.

**Cause.** `role` tends the space, which sees every renewal of a link through. Those had begun to heed the limit.

**Fix.** A link's copy waits for no limit, as before.

**Cost.** It can fill the line. Whoever limits it again must keep this case passing.

**Test.** The case of this name, which failed before the fix.
