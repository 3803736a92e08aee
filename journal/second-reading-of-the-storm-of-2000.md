# A second reading of the work on the storm of 2,000

Earlier work on speed lost files, and random faults did not show it. The code had decided, waited, and acted on the old decision.
So a model that wrote none of the changes after 70ce5948 read them for that, and forced the likeliest orders. Its verdicts are model-labelled.

It read the changes to moves, looks, leases, news, chains, the database, the folder, `travel`, checksums and the browser's cipher, up to 598561a0.
It did not read the organisation or the lab. It took the verdict's and the evidence's move to another crate as a move, and read only parts of that, of the pacing and of the volumes.
No save was lost and no sequence went back. Every put and deletion of a blob in those changes passes its gate.

## Found and fixed

| fault | from | forced by | fix |
|---|---|---|---|
| **A false `done`.** An admin kept its look for up to 30 s while a silent helper's pieces were taken over. A store that went back meanwhile served the old names at `done`. | 8266fd37 widened a shorter gap | `races::late_reports`, which failed on 6 seeds of 6 | 91dc6231: after such a wait it asks for the markers again. The next try has every report and does not ask, so a thief cannot keep it going. |
| **`cut off` after 63 s.** A crowd's device that had just started gave the relays a minute to bring it up to date, before it stated a revocation. The lost device may be a relay. | bba65341 | `crowds::a_revocation_just_after_a_start…`, which holds the boards back. No forged relay was tried. | 3c93c806: it then reads the logs itself, and takes 5 s. |
| **Holds in a space of two.** Revoked devices counted towards the 16 above which admins put holds. | older | `one_shots::revoked_devices_add_little…` | 45f07cfc, below |

No checker saw the first: it excuses whatever a backup has brought back, even at `done`. Only a script's own assertion tells a restore that should have been noticed.

## Forced, with no fault

| change | order | runs |
|---|---|---:|
| A large crew leaves its deletions to the look (83f63f1c) | Ten helpers or so, and a fault 15 ms to 8 s after their puts are let go. One store goes back, or all. The admin is killed. Three helpers sleep through the next revocation. All are killed as all stores go back. One is lost and revoked. Every file is then read, and the checkers settle. | 60 |
| | The stores lose a helper's new copies before it deletes, and it reads nothing until `done`. It is then killed, or a second move runs first, or both. | 8 |
| | That takes eight helpers. So a temporary build had every move leave its deletions to the look, in the scripts of restores, lies, naps, races and forgeries. One failed, whose set-up needs a late report. | 308 |
| | The same build, `cranny-lab sim --seeds 7000..7120 --dense` | 120 |
| A second mover deletes nothing (7cb8ae82) | The first dies before its deletions, and the stores deny the old names to the next for a second. | 3 |
| A mover's word on small blobs (ea1eb0e1) | Its two scripts in format 3, which has no such remark | 4 |
| A crowd's first poll trusts the relays (bba65341) | A disk comes back, as it was or from a backup, after one or two closings, and saves at once. The relays work, show no bulletin, or are dead. | 6 |
| One file with no survey (625b75fb) | The real program, in 10,100 files. A file is made during `get`, or edited during `evict` or `restore`, also with its size and time kept. A writer has it open. `get` is killed. | 2 |
| Spaces leave side by side (dd25208f) | The real program, with three spaces. Files are written in an emptied one and in one that is being checked. Then nothing more happens, or a kill, or an outage. | 3 |

The database's folds, the cipher, the survey beside the rounds and the false forks (77e7953b) were only read.

## Tests that had been changed

| test | as strict? | evidence, and what was done |
|---|---|---|
| `lenders-that-take-turns-leave-bad-copies`, whose stores now hang up | Yes | With its fix taken out it failed 3 times of 3, and with it passed 2 of 2. |
| `a_starved_reader_costs_no_more…`, which compares with the costliest of seven | No: about 13% looser in requests | It still fails a reader that stops resting, by 502 requests to 218. Left, since single readers differ by more than that. |
| `a_reader_downloads_each_entry…`, which left pickups out | Stricter at the homes, and up to 7% looser in all | Resting readers' pickups count again. The attentive one's do not, since they follow its lease and not the entries. |
| `revoked_devices_add_little…`, which waits 17 minutes between revocations | No | With no wait, the 24th costs 5.3 times the first. `each_recent_revocation_adds…` now bounds that growth. The old bound of 2 is not met there. |
| The checker's `crossed_the_last_look`, `outlived_its_key` and partners' loans (0537ef2e) | Looser, and narrowly | Each needs the stores' own record of a put in flight, or of a partner's loan. The first two also hold at the end of a run, as the older excuse for such puts does. Read, and not tried with sabotage. |

`revoked_devices_add_little…` passed on one seed of six, by two requests. Each revoked device added 33: 18 for its closing's blob, 6 for its epoch's commit and marker, and 6 for withdrawn grants, of which 3 were held ones.

| option | 24th revocation, in requests | seeds that pass |
|---|---|---|
| as it was | 1,649 to 1,707 | 1 of 6 |
| no holds while the space is small now | 1,633 to 1,654 | 4 of 6, and two tests of holds fail |
| **no holds, and no held grants to delete, if it never was large** | 1,560 to 1,623 | 6 of 6 |
| withdraw only the grants from after a device's entry | not built: a forgotten chain may have had earlier ones | |

Spaces that began before format 4 still count revoked devices, since their programs did.

## What is left

- A store can go back between the look and the end of the steps beside it, for up to 30 s, and `done` does not see that. Asking for the markers then too needs a bound on a thief's repeats. Start here.
- In a large crew, `done` can now come while a helper's escrow holds the only copy. If the stores lost the new copy within S and that helper never runs again, no heir reads it or reports the loss.
- Three bounds are near their figures, so a redraw can fail them. The starved reader failed on one seed of six, where it read 72 log entries in one stretch. The attentive reader comes within 2% of its two bounds, and the 24th revocation within 2% of its own.
