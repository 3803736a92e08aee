# store-login-pins-old-credential

**Found by.** The tester of the operator's tools, a model.

**How it showed.** A device that logged in with the shared credential before `join` or `recover` kept it as its own, and
missed the next change.

**Cause.** Only `store login` itself dropped an own credential that equalled the shared one, and it knew no space yet.

**Fix.** `join` and `recover` drop it too.

**Cost.** On a device that has logins of its own, `join` and `recover` end by opening its other spaces.

**Tests.** In `tests/cases`: `store-login-pins-old-credential`.
