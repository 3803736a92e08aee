# The kit went on without its reports

**Found by.** The tester of known issues, a model.

**How it showed.** A store answered 503 to the kit's gets of the reports. `recover` exited 0, and `done` missed an epoch that a stolen admin had hidden.

**Cause.** Three failed looks counted as three that found nothing.

**Fix.** A look that fails at a home store is made again, until the command's timeout.

**Cost.** A `recover` that times out there leaves a device in the list, as one does that is killed.

**Tests.** `kit-goes-on-without-reports-and-done-misses-an-epoch`.
