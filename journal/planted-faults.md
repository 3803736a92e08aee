# Five planted faults

The revocation crate is meant to be audited from itself and [one page](../docs/design/audit.md). To try that, five faults were put into a copy of 9b71be6d with its tests taken out.
A model that had seen none of the code got that copy and the page. **It found all five in about two minutes, explained each, and reported no other as certain.** That is one reader and one trial.
The comments were left as they were, and each fault contradicts one, so this tries whether the reasons stand beside the code. It says nothing of a fault in the engine's side of a trait.

| where | fault |
|---|---|
| `cut_off/mod.rs` | It waits for the shortest lease of a device's pickups, and not the longest. |
| `drain.rs` | Devices are counted after the look, so no second look for rival chains follows. |
| `finish.rs` | S is counted from before the markers are deleted. |
| `ledger.rs` | A subset test is reversed, so a look at some of a lost helper's pieces clears all. |
| `verdict/mod.rs` | One target's cut-off stands for all. |

## Its other suspicions

Another model, which wrote none of the code, judged each against the engine at 8dbd3153. Its verdicts are model-labelled. Only the first was forced.

| suspicion | verdict | why |
|---|---|---|
| `late.rs`: `owed` takes a `Second` watch for one that has had its last look. | **Real: a false `done`, now fixed.** | A move ends, and the admin's clock is set forward an hour. It looks at once, and the watch becomes `Second`. A late put lands. The `done` of another device that had those keys does not ask for it. The real program then served the blob, and with the clock left alone it did not. The watch's next look is 16 minutes later. By reading, an admin whose clock is 16 minutes ahead of the finisher's does the same. `owed` now spares only a watch whose `age` is at least twice the last age (`clock-set-forward-spends-the-last-look`). |
| `remove_from_quorum` does not read back a home that the lost device has shed. | Real, after a restore. | An admin with two homes deletes its share from the one that is being removed, reads that back, and says so. That store goes back to a backup, and nobody notices. The admin is lost, and `cut off` comes while that share opens its disk. `clear_everywhere` does not take that word. A thief who can forge the word has the pickup already. |
| `last_look` does not ask again for new devices' slow flags. | Refuted. | The drain's flag is one for each epoch, whichever device puts it. A longer lease that a new device has announced voids the look. |
| `look` measures the logs before `shown_at`. | Real, and very narrow. | The names that are asked for after `shown_at` include the entry after each known end, and a sweep reads on from there. So the tail must lack that entry, or be a log that no closing lists. Another device must have deleted it, a backup must bring it back within S before the markers go, and nothing else of that epoch may show on that store. The watch's later looks measure again. |
| `is_at_large` leaves out stray and resurfaced epochs. | Refuted. | It only says whose word is still in doubt. A lost device's own job checks that word (`check_hearsay`) before it ends. A stray or resurfaced epoch holds back the `done` of each device that had its key, through `keys_of`. |
| A demoted admin skips `OwnLook`. | Real, and within a [stated limit](../docs/design/limits.md#done-can-miss-something). | A second stolen admin lets the revocation be decided, demotes the admin that asked, and tells of a look that it never made. `Authority` waits only while a target is still in. The demoted device then takes the admins' word, as any writer does. |

That model also read 91dc6231, 3c93c806, 45f07cfc, 19326c27, the pacing of f28c78b8 and 8266fd37, and the choice of a device by name in 8ba05621. It found one fault, in the last, and forced it.
Ben had once revoked a `laptop`, and only an admin could revoke his new one. His `revoke laptop` chose the old one, and said `done`. A name is no longer narrowed to a device that is revoked already (`name-means-a-laptop-that-was-revoked-long-ago`).

The clock's fix has a price. An admin that was not running cannot tell 16 minutes from a jump of its clock, so its `done` asks for an epoch until a second look, 16 minutes after the first.
`revoked_devices_add_little…` then failed, with 1,704 requests against a bound of 1,666, since its 17 minutes no longer ended that asking. Its set-up now makes the first look, so each counted revocation asks for one earlier epoch, as it did before. The bound is unchanged.
A first version left the admin running, and a further reader showed that this counted no earlier epoch. The 24th now takes 1,558 requests, where six seeds took 1,560 to 1,623 before the fix. The price itself has no test.
That reader also found that the last age can fall, and that a repeated `revoke` could then choose a live namesake of the revoked device. Both are mended, with no test of their own. Two forward steps of a clock still spend the look.

## What the page left out

The first model could not judge these from the page: the quorums, when a shed home is believed, whether `Revoker::read_back` waits after deleting again, how holds shorten a drain,
whether a lost admin's looks are dropped, and whether a look is given every store. [The page](../docs/design/audit.md#what-the-engine-supplies) now says each.
