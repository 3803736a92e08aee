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

**At first** the program was left as it was, and two cases excused their keeper's grants. See [the second reading](../second-reading-of-loosened-checks.md#three-later-changes).

**Options.**

| option | why not |
|---|---|
| Tell the other admins each grant's name, so that any can delete it. | A stolen admin could then erase every grant that leads a sleeping device to new keys. That leaks new work, where this grant leaks nothing. |
| Wait for every issuer by name, as for a keeper's loans. | Any one admin must be able to finish, and nearly every second admin has changed the keys once. |
| Have the issuer delete its grants before it writes anything. | One home store that is out would stop its saves. |

**Fix.** A running admin says in a remark that its grants to a revoked device are gone. The admin that finishes waits for that word before its look, and before a repeated look.
It asks only for the word of admins that granted an epoch in which the lost device has not written. It stops waiting for one that has been silent for 12 s + 3 S since the request,
and after 30 s in any case, since an earlier release never says it.

**Cost.** If such an admin is off, the look begins no sooner than 12 s + 3 S after the request. Each running admin that has issued such a grant writes one more manifest.

**What remains.** The grant of an admin that is off, or whose deletions take longer than that, stays until it has deleted it. No other device can name it. [The limit](../../docs/design/limits.md#what-stays-in-the-stores) says so.

**Tests.** `returning-keepers-grant-outlasts-done` forces the second order, and `races/other_admins_grants.rs` has a slow admin and one that is off. The two cases excuse no keeper any more.
