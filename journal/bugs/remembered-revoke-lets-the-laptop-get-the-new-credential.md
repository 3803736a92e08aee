# A remembered `revoke` let the laptop get the new credential

**Found by.** The tester of the operator's tools, a model.

**How it showed.** After a `revoke` in an outage, `store credential` and `share` went ahead as if the laptop were not lost.

**Cause.** Only `sync` and `run` handed remembered requests to a space.

**Fix.** Every command that opens a space for work does. Saves then wait for the new keys. A change of stores waits until the request is
stated, so that one rotation makes both, but for 20 s at most, since the statement may need that change.

**Cost.** The first command after such an outage is slower.

**Tests.** The case of this name.
