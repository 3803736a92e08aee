# A laptop that stops as it leaves a removed store holds its cut-off

**Found by.** A tester, a model.

**How it showed.** Release 0.2.0 had removed a store. An updated laptop deleted its share there, and was stopped in the seconds before it retired that pickup. `revoke` then stayed `pending`
and called the store unmounted, although it was as before. It used to say `done`.

**Cause.** This is a cost of [believing no removed store without a sign](removed-store-with-no-keepsake-is-believed.md). The store has no keepsake, the share is gone, and no other device has one there.

**Fix.** An updated admin leaves a keepsake on such a store at its first look, if an old grant, a share in use or its own count shows the place. A revoker goes by the same things.

**What stays.** With none of those, the revoker sees what an empty mount point shows. `store restored` ends the wait, as the message says.

**Test.** The case of this name, which failed before the fix.
