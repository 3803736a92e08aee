# A laptop that stops as it leaves a removed store holds its cut-off

**Found by.** A tester, a model.

**How it showed.** Release 0.2.0 had removed a store. An updated laptop deleted its share there, and was stopped in the seconds before it retired that pickup. `revoke` then stayed `pending`
and called the store unmounted, although it was as before. It used to say `done`.

**Cause.** This is a cost of [believing no removed store without a sign](removed-store-with-no-keepsake-is-believed.md). The store has no keepsake, the share is gone, and no other device has one there.

**Open.** No fix was tried: to the revoker this looks like the empty mount point that gave a false `cut off`. `store restored` ends the wait, as the message says.

**Test.** The case of this name, which is expected to fail.
