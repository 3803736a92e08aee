# A CI that fails only for a reason, and says which

**The problem.** CI refused three releases in a row, each for a few of its 3,000 tests that passed in other runs. Its log kept too little to say why,
and its expected failures passed on any failure.

## What had failed

| test | cause |
|---|---|
| a journey on the page | [A race in the page](bugs/page-is-blank-after-a-journey.md). |
| three tests of the browser's device | [A false warning](bugs/browser-calls-an-opened-file-unsaved.md) failed the first, and the others needed its file. |
| a keeper that is killed while it empties a vault | [A grant that outlasted `done`](bugs/another-admins-grant-outlasts-done.md). |
| a case whose set-up allowed three minutes | Its name and log are gone. By reading, it waited for files to reach a vault: 46 waits allowed 180 s for that. Vaulting needs a closing, and an admin leaves one to an absent colleague for 300 s (`ABSENCE_MAX`, `CHORE_TIME_MAX`). This was not reproduced. |

Those waits now go through `prepare`, which allows 600 s and exits as a broken set-up. The three that follow a fault keep their 180 s.

## What runs beside what

| option | outcome |
|---|---|
| Everything at once, as before. | The browsers' tests ran at a load of 63 to 87 on 32 cores. The unit tests ran at the lowest priority, although some use the real clock. |
| Run a failed test again. | It would have hidden each of the three races above. |
| Each kind in turn, and one case for each core. | About 50 minutes, by the old stages' times. |
| **The kinds that use the real clock take turns, and the simulator runs beside them at the lowest priority.** | Chosen. Six browser files run at once, and three cases for each two cores. |

The lane for cases with a deadline missed 63 that read `world.now()` or the seconds that `wait_until` returns. They are in it now. No limit changed.
`JOBS=200 tests/run` keeps the crowded order for hunting. As root, each case has a table of mounts of its own.

## Evidence

A failed case keeps its stores' requests, its events and its programs' output, and prints the load and the seed of its stores' faults. The log ends with each
failing test's name and first lines, for Node too. A file in `tests/cases/open` holds words of the one message that its case may fail with.

The versions of the servers and browsers are printed, and not pinned: the registries drop old builds, and a pin would then fail every run.

## What a crowded machine showed

| run | load on 32 cores | failures |
|---|---|---|
| the old order, beside other work | about 110 | one: [a writer's long pause](bugs/writer-waits-long-between-looks-at-the-bell.md) |
| the new order, beside other work | up to 350, and out of memory | a tab and eight cases before it was stopped: [the simulator's memory](bugs/simulator-keeps-every-trial-in-memory.md) |

Other runs in those minutes failed some sixteen more cases. Most said that a program had not answered. The three that said something else were run again on a quiet machine, four times each.
One failed three times, and was [a real bug](bugs/junk-on-one-home-keeps-a-device-from-catching-up.md), although it had passed when its author ran it again.

`lent::another_device_borrows_from_the_vault` failed twice at a load of 110 to 150, with no keeper in reach. By reading, its borrower gives the keeper 9 s from a cold start, which includes raising the format. That was not traced.
