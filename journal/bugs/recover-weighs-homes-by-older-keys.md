# recover-weighs-homes-by-older-keys

**Found by.** A tester, a model, whose part was revocation, logins and the recovery kit.

**How it showed.** One home misses a change of keys, and another then dies. `recover --check` exits 75, says that a recovery would
wait, and advises declaring the store gone. `recover` then succeeds without a question.

**Cause.** `try_kits_homes` in `entry/recover.rs` weighs the homes by the last chain that the kit reaches, and `recover_without`
by the first. While an older epoch's commit is still there, a recovery looks for that epoch's marker. So it does not discount a
home that went back to that time either.

**Fix.** A recovery weighs the homes again once it has read as far as the newest keys.

**Cost.** With one home dead and another without the newest marker, a recovery now waits or asks, as the check says.

**Tests.** The case `recover-weighs-homes-by-older-keys`.
