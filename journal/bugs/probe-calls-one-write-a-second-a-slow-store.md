# The probe took a limit on one name for a limit on requests

**Found by.** The tester of the known issues, a model.

**How it showed.** A store with R2's limit of one write a second to a name was called slow, and left out of the homes.

**Cause.** The probe replaced its samples at once, and counted the refusals.

**Fix.** A refusal of the first replacement is not counted, and the next comes 1.5 s later.

**Cost.** Up to 1.5 s in the probe of such a store.

**Tests.** The case `probe-calls-one-write-a-second-a-slow-store`.
