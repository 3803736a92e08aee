# A demotion during a sync stops it

**Found by.** The tester of the core under load, a model, with devices that only `sync`.

**How it showed.** A device was made read-only while it uploaded. Its `sync` exited 1 with "This device's role does not allow that", and gave its
state as `stopped`. The next one listed the file as skipped, and exited 0. Nothing was lost.

**Cause.** The round that planned the save took the device for a writer. The manifest is then refused with `Forbidden`, which fails the pass.

**Fix.** Those paths are examined again under the new role.

**Cost.** None.

**Tests.** The case of this name.
