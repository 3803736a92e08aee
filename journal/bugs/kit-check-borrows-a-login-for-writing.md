# kit-check-borrows-a-login-for-writing

**Found by.** A tester, a model, whose part was revocation, logins and the recovery kit.

**How it showed.** A space has two stores, and one has a login for each device. `recover --check` says that the kit works. On a
new computer `recover` is refused by that store, and asks whether it is gone for good.

**Cause.** `check` in `recover.rs` repeats only `try_kit` without the device's logins, and that reads, for which one home of two
is enough. `try_kits_homes`, which needs both, runs with the logins.

**Fix.** The check repeats both tests without the device's logins. `recover` also tells a store that refuses the device from one
that does not answer, and names `store login`.

**Cost.** A few more requests in the check.

**Tests.** The case `kit-check-borrows-a-login-for-writing`.
