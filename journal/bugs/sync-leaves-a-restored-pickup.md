# sync-leaves-a-restored-pickup

**Found by.** A developer, a model, by restoring the only store at one deletion of a revocation after another.

**How it showed.** The store went back to a backup after `done`. The admin's `sync` exited 0, and the lost device then opened its space.

**Cause.** A `sync` looks for restores after its duties. It withdrew the cut-off, and left the repeat to the next run.

**Fix.** `look_for_restores` sees to the duties again if it has made a cut-off due.

**Cost.** Such a `sync` takes as long as the cut-off does, and is unfinished while a store that this needs is out.

**Tests.** The case of this name, which failed before the fix.
