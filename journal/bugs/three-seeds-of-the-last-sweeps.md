# Three seeds of the last sweeps

**Found by.** `cranny-lab sim`, in the [sweeps of new seeds](../excuses.md#the-last-sweeps). **None is fixed, and no fix was tried.** None was shown on the real program.

| seed | how it showed | what is known |
|---|---|---|
| `faults` 530000096 | After `done`, the revoked device's keys open an old commit on a store that was removed. | That store was emptied, and went back to a backup from before its removal while the revocation was pending. It is [fixed since](removed-store-that-failed-once-is-never-swept.md). |
| `thief` 520001682 | After a writer's `done`, its keys open a commit. | A stolen admin had forked the chain, and two writers were stolen too. Since [traced and fixed](../known-epochs.md). It fails at 75129a1 too. |
| `faults --lenders` 530005061 | A link is in doubt, and the checker does not accept what it shows. | Not traced. It passes at 463aacb, whose checker took any version that came from a share, and at 75129a1, before [such links were held](link-shows-edit-of-text-from-before-it-was-shared.md). `faults` 520000180 was alike at 463aacb. |

A commit holds the devices and stores of its epoch, and no document.

**Tests.** The three `limit_` tests in `crates/sim/tests/sim/seeds.rs`.
