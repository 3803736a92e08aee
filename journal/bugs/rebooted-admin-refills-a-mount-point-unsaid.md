# A rebooted admin refilled a mount point and told nobody

**Found by.** A tester of the core and the operator's tools, a model.

**How it showed.** Its first `sync` after a boot put the marker in an empty mount point. Another admin took that for the store, and said `done`.

**Cause.** A disk that had not taken its seat skipped the remark, and a failed one was ignored. The marker was put either way.

**Fix.** `put_marker` saves the suspicion first, or puts nothing. A space of format 2 has no remarks, so there the marker still hides the place.

**Cost.** That `sync` takes the seat.

**Tests.** The case of this name, which failed before the fix.
