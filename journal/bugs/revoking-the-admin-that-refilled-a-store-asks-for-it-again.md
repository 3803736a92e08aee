# Revoking the admin that refilled a store asks for it again

**Found by.** A tester, a model, in `tests/load` with seed 7710003.

**How it showed.** One admin found a wiped store empty, and another ran `store restored`. When that one was revoked later, `done` waited and called the store empty, though it was full again.
It came once the command was run again, as `revoke` says.

**Cause.** A lost device's word settles no suspicion (`is_settled` in state/places.rs). That is meant, since a thief could say it of a mount point. But it also holds for a word from before `--since`, and no document said so.

**Not traced.** In the load run, the revoked admin had not run the command for that store. By reading, it may have settled the suspicion unasked, so that the admin who did run it had none left to settle.

**Open.** No fix was tried. A word that was heard before the loss could count, as it does for `store destroyed`.

**Test.** [The case of this name](../../tests/cases/revoking-the-admin-that-refilled-a-store-asks-for-it-again.py), which is expected to fail.
