# lender-off-after-a-demotion-keeps-the-key

**Found by.** The tester of the core, a model.

**How it showed.** `lender off` exited 0 on a demoted lender. Made an admin again, it lent with no kit, and `done` waited for it.

**Cause.** That path neither resigned nor dropped the key.

**Fix.** It drops the key, and exits 1 to say that it could not resign. Dropping the key alone was the first attempt: the device then resigns once it is an
admin again, but the others count on it until it has.

**Cost.** None.

**Still open.** A demotion does not end the appointment. Released programs would read the chain differently if it did.

**Tests.** The case of this name, which failed before the fix.
