# full-seaweed-never-cuts-off

**Found by.** The tester of the connectors, a model.

**How it showed.** On a full SeaweedFS, a revocation never reached `cut off`, though the store served gets and deletes.

**Cause.** The trial of undeleting needs a put, and excused it only if the store said that it was full. SeaweedFS says
500.

**Fix.** Two attempts to take a 500 for a full store everywhere broke `create`, since a new SeaweedFS says the same
while it makes volumes. Now only the trial does without the put, and only when the deletion that follows it shows that
the bucket keeps no versions.

**Cost.** None.

**Tests.** `tests/cases/revoke/full-seaweed-never-cuts-off.py`, which failed before the fix.
