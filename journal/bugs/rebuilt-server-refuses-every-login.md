# rebuilt-server-refuses-every-login

**Found by.** The tester of the operator's tools, a model, by reading the question that `store login` asks about a wiped store.

**How it showed.** One of three stores was set up anew, with an empty disk and a new token. `store credential` and `store login` refused the token, and asked
nothing. The `store remove` that they advise exited 75, since the store refuses the old token.

**Cause.** `can_vouch_for` in revocation/place.rs is true for any shared credential, even one that the store has just refused, so the question is left out.

**Fix.** `can_vouch_for` tries the known credential, and one that the store turns away vouches for nothing. So both commands ask whether the store was
wiped. Without a terminal they refuse as before.

**Cost.** Up to four more requests, when a new credential shows nothing of the space.

**Tests.** The case of this name, which failed before the fix.
