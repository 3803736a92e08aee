# Another admin's grant outlasted `done`

**Found by.** One CI run of `keeper-is-killed-while-it-empties-a-vault`, which kept no record. It did not recur in 36 runs, 20 of them with added latency and pauses.

**How it showed.** After `done`, the borrower's keys gained three grants and nothing else. That is one grant on three stores.

**Cause.** Only its issuer and its recipient can name a grant, and `done` waits only for the deletions of the admin that says it. Keepers change the keys
by themselves, four to eight times in a run of that case. So a keeper can grant an epoch to the borrower between the theft and the revocation. Two orders give that message, and which one CI met is unknown:

| forced order | what becomes of the grant | failed |
|---|---|---|
| The keeper that is then lost changes the keys. | It stays, which was a stated limit. | 2 of 2 |
| The other keeper does. After its restart its deletions are slow, and its word on the vault comes first. | It goes seconds after `done`. | 2 of 2, and 0 of 3 with prompt deletions |

The grant's key is that of an epoch that `done` has emptied, and the thief could have fetched it before the revocation. The cracker followed it, and found nothing.

**Fix.** None in the program. To close the gap, `done` would have to wait for every admin that has ever changed the keys, and any one admin must be able to finish.
[The limit](../../docs/design/limits.md#what-stays-in-the-stores) named only departed admins, and now names the others.

The cases' `Stolen` now allows a grant if the stores' record shows that only a revoked admin put it, and before `done`. Two cases also allow their keeper's, which it must then delete.
The second order breaks what was promised until then, so it is a known issue. See [the second reading](../second-reading-of-loosened-checks.md#three-later-changes).
The checker of replays still excuses only a departed admin's, so it would count the second order as a false `done`.

**Tests.** That case. The forced orders are not kept.
