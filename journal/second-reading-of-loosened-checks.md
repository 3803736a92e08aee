# A second reading of loosened checks

A model that wrote none of these changes read each commit, and the code at 3307017f. It ran nothing, so every remedy is untried.
"Can hide" means that a breach would pass that check. It does not mean that one was found.
The four promises are delivery, views, revocation and retention.

| loosening | commit | can it hide a breach? | remedy |
|---|---|---|---|
| `SignedInRole` excused the loss of any version that a thief named as a parent under a used id. | 17019b6b | No longer. Since c90c855a the version, or a deletion of it, must be in the history. A writer may delete anyway. | None. |
| An unsaved edit that was undone supersedes its parent. | 49a899d3 | **Can hide** a lost save. The parent may then be shown or not, no excuse is counted, and this check does not compare what replaced it. | In `check_converged`, if all successors were undone, demand that the parent shows, or a revival with its bytes, or a user's edit of that. |
| A lost device's unseen second entry may be revoked. | e4c0aa4e | No. It covers only that device, after its user revoked it. | None. |
| A pickup whose announcement was hidden is excused. | f57d2074 | It hid two false `cut off`. Since f767b2c2 the enrolment must be hidden too. That remainder **can hide** one. | Remove `is_of_a_hidden_pickup`, and keep what then fails as expected failures. |
| A parity that opens nothing is no share. | c3724a11 | **Can hide** a lock-out, and so failed delivery. A wrong parity from an honest repair is excused as `TwoShares`, with no thief. | In `why_gone`, excuse such a parity only if a thief touched a share of that pickup. |
| A restore is not judged if its process died while planning. | 9db5cb96 | No. That process answered nothing. | None. |
| The simulated user declares a store destroyed on a twin. | c20d828b | No. The store is really gone, and a script demands all three writes. | None. |
| The simulated user answers the kit's question. | d651a86a | No. It does so only if a remaining home really lacks the newest marker. | None. |
| Scripts do without witnesses. | 68d48f67, 9db2795d | No. `done` is still judged afterwards. Drawn runs can miss a needless wait, which the promise allows. | None. |
| The checker gives up a copy whose pickup moved to other homes. | 5d7b8613 added `lock_out` | **Can hide** failed delivery: a copy that cannot follow its forward is dropped. Only scripts cover that. | Grant `OutdatedBackup` only if no forward on a live store leads to a quorum of shares. |
| Checks of grants, canaries and attestations are not labelled as blobs. | 71ed11ad, 6d3b6ab3, e7d0ad24, 4a58e32a | These labels are right. Trusting labels **can hide** a false `done`: repaired blobs went unchecked until 79507794. A blob that the cracker fetches is judged under any label. | Give `check_deleted` the blobs' names from the manifests. |
| A report is dated by the last put of its size. | 659f4424 | No. A late put of that size counts, and a reply of unknown size is dated by any put. | None. |
| The lab's thief does not hedge. | db8d714d | No. It asks for the same names, and sees more answers. | None. |
| The missed pickup got whole backups in place of erased entries. | 88367d20 | It hid a false `cut off` until f767b2c2. `a_pickup_whose_announcement_is_only_on_a_home_that_is_out_is_destroyed` has the old fault again. | None. |
| Cases of restored folders answer a hold. | from ceb9f99c | No. They keep their demands on the files, and `answer` demands exactly the held paths. | None. |
| Cases of links use `--follow`, or let a save with a rename stop the link. | 9295f0dc | No. Three are weaker, but on links, which the four promises do not cover. | Demand again that the link opens after the rename. The product would have to change. |
| Hidden edits on exFAT may take `--verify` or six passes. | d0db44ea | No. It is weaker, but demands that each partial pass says so. | Demand all edits after one plain `sync`. |
| Cases of sleepers, unused invites and a returning lender wait, or use `--without`. | 68d48f67, 2d21afe5, 95bfd071 | No. The first two forbid an early `done`, and the third still demands the recall. | None. |
| The rest of the 43 edited cases. | f2c801d8 to 1c8888ea | No. They change the set-up or add demands. | None. |
| The card's stolen admin is a vandal with `--vandal-share 0`. | 0a2618c0 | **Can hide** a revocation that never ends, or a false `done`. It erases the card's objects, and none of the space's: no log, grant or pickup. 197b5666 states the lock-out as a limit. | Add a row that hits every name but pickups. Add one with share 1, as an expected failure. |
| `revoke_after_a_hidden_demotion` demanded `cut off` later. | d651a86a | No longer. 45054e6f restored the demand. | None. |
| `save_and_cut_off` judges cut-offs after the last seed. | mended in 8931c388 | No. Passing tests demand 15 s on each seed. Late news and slow cut-offs each have an expected failure. | None. |
| Turns after a pause are tested on a store that is short. | 77af2997 | No. It tests an order of requests, and no promise. | Remove its two `note_refusal` calls. |
| `r31` and the undone queued edit let a day pass. | 0a09ab33 | No. The day passes before the race, and the demands stand. | None. |

## What came of those that can hide a breach

- The excuse for a hidden pickup is gone (25eb2aef). No script and none of the suite's drawn runs needed it.
- No drawn run may plead `TwoShares`, so a wrong parity with no thief fails there. Only a script can hide it.
- The other four stand as they were: the undone edit, the copy whose pickup moved, trusted labels, and the vandal that spares the space.

## Three later changes

Another model that wrote none of them read these, and planted faults.

**a0505553 let `Stolen` pass any other admin's grant that was put before `done`.** That was looser than the promise. The manual and the checker of replays excused only a grant of the kit or
of a revoked admin, and the same commit widened the stated limit. Only the simulator already judged every grant by what it leads to.
`Stolen` now excuses a revoked admin's grant, if it was put before anyone first said `done`. The program does leave a remaining keeper's grant, so that is a known issue.
Two cases, in which a keeper changes the keys when it likes, name that keeper and excuse its grants. They stay looser than the old promise, and no test shows the issue.

Each of these was put back on the stores just after `done`, in one run each:

| what was put back | the check |
|---|---|
| a grant of the admin that said `done` | fails |
| a grant of another admin that remains | fails |
| the same, where the case names that admin | passes |
| a revoked admin's grant | passes, and the cracker gains nothing else |
| the same, with a put after `done` added to the stores' record | fails |
| the same grant, and the objects of its epoch | fails, with blobs, logs and the commit |

**0e2bdf2a changed the set-up of overlapping moves.** It removes no demand, and adds one. With the fix of 151509e3 taken out, the case of the late end failed in 3 runs of 3, on the new demand.

**f1a6c5e4 ends the cracker only when no store answers it.** No promise limits the cracker's time. A killed one still gives no report, and a case still ends after 900 s.

### Set-ups that raced the clock

| case | the race | now |
|---|---|---|
| `admin-sleeps-between-its-vote-and-the-decision` | It skipped if Ana decided before Ben's second vote. | Her puts are held until he is frozen. |
| `bundle-takes-young-files-into-the-vault` | It skipped if the files came of age. | The old files are saved with the clocks two hours back, and `--after` is an hour. It fails with the fix taken out. |
| `deleting-a-project-publishes-its-ignored-files` | It had to stop `rm` in time, and skipped for about one order of a directory in a hundred. | It deletes in the order that it needs. It fails on the last release of format 2. |
| `forget-leaves-a-hidden-download`, `ignored-download-keeps-its-room` | 2 MB had to arrive in 5 s. | The download goes on, for longer each time, until they have. |

These still depend on speed, by reading: `woken-helper-puts-bundled-files-past-every-move` needs its laptop to help in time, `sync-during-a-revocation-leaves-keys-on-a-removed-store` must kill an admin
between `cut off` and `done`, and `second-lender-leaves-the-firsts-copies-in-the-vault` gives five puts 20 s. The search went by the messages of set-ups, and not through every sleep.
