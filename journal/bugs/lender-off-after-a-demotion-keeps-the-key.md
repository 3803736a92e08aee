# lender-off-after-a-demotion-keeps-the-key

**Found by.** The tester of the core, a model.

**How it showed.** `lender off` exited 0 on a demoted lender. Made an admin again, it lent with no kit, and `done` waited for it.

**Cause.** That path neither resigned nor dropped the key.

**Fix.** It drops the key, so the device resigns as soon as it may.

**Cost.** None.

**Tests.** The case of this name, which failed before the fix.
