# removed-store-that-failed-once-is-never-swept

**Found by.** A reviewer, a model, by tracing the simulator's `faults` seed 530000096. That showed only an old commit, so the README had understated it.

**How it showed.** A store was removed, cleared and switched off, and came back with a backup. `revoke` said `done`, the stolen keys read all five
documents there, and `check --repair` exited 0 and swept nothing.

**Cause.** `Reach::existing` leaves out a vacated store whose last request failed. The looks that could have cleared that flag began by filtering
with `existing`. The look for late puts went further, and dropped its record for good.

**Options.** `existing` has 71 callers.

| option | why not |
|---|---|
| Let the excuse expire | Every routine read would again wait out a switched-off store, for up to 20 s. |
| Ask again before each conclusion, and clear the flag on any answer (three lines) | One failed look still excuses the store, and so does any failure between the look and its use. By reading: a store that was left read-only answers the look, refuses the cut-off's notice, and holds `done` for ever. |
| Never use a vacated store outside a sweep | It is the least code, but a device that joins by an old invite has its request there. |
| **Two kinds of caller** | Chosen. |

**Fix.** Routine work (reading mail and grants, putting notices, repairs) concludes nothing from a vacated store, and may go on skipping one that has failed.
Whoever concludes that something is gone asks it anew, up to three times, and holds a guard that makes it count until the step ends.
A step that only looks takes the guard if the store answers. A step that deletes takes it only if the store serves what is to go.
A running admin asks a vacated store that is out once a minute. The look's request outlives its wait of L, so that the next look allows for a slow store.

**A wrong step.** Taking the filter out of a job's last look also took out its test for destroyed stores. Three of the first 24 seeds with lenders never finished.

**Tests.** The case of this name, and `crates/sim/tests/sim/removed_stores.rs`: down, silent and refusing, each before and during a revocation, for a repair and for a running admin.
