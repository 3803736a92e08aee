# Revoking the admin that refilled a store asks for it again

**Found by.** A tester, a model, in `tests/load` with seed 7710003.

**How it showed.** One admin found a wiped store empty, and another ran `store restored`. When that one was revoked later, `done` waited and called the store empty, though it was full again.
It came once the command was run again, as `revoke` says.

**Cause.** A lost device's word settles no suspicion (`is_settled` in state/places.rs). That is meant, since a thief could say it of a mount point. But it also holds for a word from before `--since`, and no document said so.

**Not traced.** In the load run, the revoked admin had not run the command for that store. By reading, it may have settled the suspicion unasked, so that the admin who did run it had none left to settle.

**Fix.** Each device notes when it first heard such a word. One whose user revokes that admin, with a `--since` that is no earlier, takes the word for its own, and an admin then says it again for the others (places/earlier_words.rs).

**What stays.** A revoker that heard the word only after the loss cannot tell it from the thief's, and asks for `store restored`. With no `--since` that goes for the last 14 days. A later `revoke` with an earlier `--since` does not take the word back.

**Test.** [The case of this name](../../tests/cases/restores/revoking-the-admin-that-refilled-a-store-asks-for-it-again.py), which failed before the fix.
