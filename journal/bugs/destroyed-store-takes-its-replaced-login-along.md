# destroyed-store-takes-its-replaced-login-along

**Found by.** A tester, a model, whose part was revocation, logins and the recovery kit.

**How it showed.** `done` is false. A login that can list is replaced and not cancelled, and the space moves to another path on
its server. After `store destroyed` for the old path, a revocation says `done`, and the login lists the new one.

**Cause.** `carry` in `credentials.rs` drops every strong and dormant credential of a destroyed store. `leftover_credentials` then
has only that store's last one to try on the server's other stores.

**Fix.** `carry` keeps a destroyed store's replaced credentials as dormant ones, which each revocation tries on the stores of
that server.

**Cost.** They stay in every later epoch, and each revocation tries them.

**Tests.** The case `destroyed-store-takes-its-replaced-login-along`.
