# A login for another URL was told only at the next sync

**Found by.** The tester of the last fixes, a model.

**How it showed.** `store login` took a listing login for one space's store, and exited 0. The laptop was lost before its next
sync. Another space on that server said `done`, while the login listed its objects.

**Cause.** `vet` calls `check_logins` only for spaces that have that very store, and only if the login is strong there.

**Fix.** `store login` tells every space that has a store on that server, and exits 75 if one does not answer. It only warns of a
space that refuses its present credential, since that one's own `store login` may come next.

**Cost.** The command opens those spaces, and saves a manifest in each.

**Tests.** The case of this name, which failed before the fix.
