# device-forgets-a-fork-with-its-grant

**Found by.** The simulator: `clones --lenders` 315000071 at `d140b296`.

**How it showed.** An admin and its copy forked the chain, and a writer on the copy's side stopped saving, as it should. A home store then went back to a
backup while the others failed now and then. The writer saved again on its own side, which nobody else read, and no admin was left at work to reset.

**Cause.** `hear_commits` in state/authority.rs keeps only the rivals that the latest look for grants found. In the narration the writer's fork comes
and goes from the restore on, so the grant was most likely on one home only. The scripted test loses it outright.

**Fix.** A device [keeps a rival](../known-epochs.md) until a chain covers it.

**Tests.** `crates/sim/tests/sim/races/known_epochs.rs`.
