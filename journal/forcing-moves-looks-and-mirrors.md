# Forcing moves, looks and mirrors

A model that wrote none of it read four paths for code that decides, waits, and acts on the old decision. It then forced a sleep, a kill and a restore at their waits, on the real programs.
**It found two false `done`s, both in the look, and no loss.** Both are fixed.

## The false `done`s

| order of events | why `done` came | fix | case |
|---|---|---|---|
| The admin sleeps while its look waits for one last answer. A store that has answered goes back. | A look was dated by its last answer, so it seemed fresh after any sleep. | A look of over 10 s asks for the markers again, and is dated before that. Its job then reads the counts and the earlier markers again too. | `admin-sleeps-through-a-restore-as-its-look-ends` |
| `done` waits for an invite or a sleeper. A store goes back to before an *earlier* revocation. | The look that follows a wait asked only for the last epochs, of which that backup has nothing. A running admin reads its counts only hourly. | That look reads the counts and the earlier markers too. | `done-that-has-waited-misses-an-older-backup` |

Without its fix, each case failed in four runs of four: the lost device's keys fetched blobs after `done`.

Dating every look by its start would also mend the first. But a look of 800,000 names takes over 30 s, and would then always be made twice.
The markers are asked for only once more, so a thief that keeps putting one back costs a sweep and no loop.

## What was forced

Each fault had one run and one revocation, with development builds of 97a29e2d on an overloaded machine. The stores were 1 s stale, and no folder held the files.
When `done` was printed, no store could have an old blob, and the lost device's live keys had to fetch nothing. A new device then had to get every file. The scripts were not kept.

| path | setting | faults |
|---|---|---|
| the shared move | ten helpers, two admins, 220 to 280 blobs. In the run with no fault, no helper read a deletion back. | Four helpers sleep past `done`, are killed, or get an older disk: at their first put, their first and 25th deletion, and their report. |
| | | During the deletions all stores, one home or two stores go back, to before the revocation or to the move's first put. Three times, helpers then stop with deletions that have landed, and return after `done`. |
| | | As the markers go or during the look, the admin sleeps, is killed or gets an older disk, and stores go back. |
| the look | 36 enrolled devices, so that the grants are read early | The same, in nine orders. |
| routine moves | one keeper, alone or with ten helpers | As it vaults, or as the first copies are deleted, the keeper and three helpers sleep or are killed, or the keeper gets an older disk. In four runs of seven all stores go back to before the vaulting. A revocation follows at once. |
| mirrors | 166 enrolled devices, seven running, six stores | The relay sleeps, is killed or gets an older disk. Its puts land as the markers go. The mirrors or all stores go back then, or get only their hints back. |
| | | The mirrors keep serving old hints. Saves were still seen in about 3 s. |

No run lost a file, and no old hint stayed on a mirror. One routine move gave the keys three grants just after `done`, and none 35 s later. The keeper had slept through the cut-off, so that is probably [a known limit](bugs/another-admins-grant-outlasts-done.md).

[A known loss](../docs/reference/known-issues.md#lost-data) did not come in three tries: all stores go back, a helper of a large crew deletes, and it never runs again. That shows only that its window is short.

## Read, and not forced

| change | verdict |
|---|---|
| A piece is reported finished before its escrow is released. | The gate still reads the new copy and writes the escrow first. The look asks for each name that a helper has left to it. |
| A revocation's job replaces a routine move. | It has its own progress, and deletes in all the replaced job's epochs. A late helper's put needs a permit, and its deletion a keeper's word. |
| Hints on mirrors | A late put is noted for every mirror. Moves, batches and the look take their names from one list. |
| 44d0bb8b and e88c1a30 | Nothing was found. A watch that a clock has brought forward has one last age, and a true one eight, so twice the last age parts them. A name that fits a revoked and a live device is refused. |
| The look with which an admin repeats another's | **Open.** It reads no counts, and asks for no epoch that has had its last look. So it misses an older backup, as the second case did, until the hourly look. |
| A sleep between the look and the end of its job | Only an admin that has asked for the revocation looks again. A writer that has asked takes its word, however late. |
| The cracker | It asks only the homes for boards, which mirrors have too. The forced runs searched the stores themselves. |

Not forced: mirrors together with a large crew, a routine move of bundles, and stores for content only.

## A second reading of the fix

Another model read the fix, and found one order that stays. It was not forced. A look that repeats another is dated by `into_repeat`, as of the moment when it is noted.
An admin that sleeps between that look's last answer and that moment takes the look for fresh, and misses a store that went back meanwhile.

Dating the look by its last answer would close that. But the later date is there so that a thief, who can make sweeps last, cannot make every look old and hold up `done`.
A remedy must tell a sleep from a long sweep, and none was tried.

## Wrong guesses

- The first version of the first case passed without the fix. With S = 1 s the admin's own report was late by more than S, and that already has the markers asked for again.
- A second revocation after each routine move seemed to leave old blobs. The script had counted the vault's places, which stay. The keys fetched nothing.
