# An update on full stores stopped an admin's `sync`

**Found by.** A tester of the fixes, a model.

**How it showed.** After an update from 0.3.0, each `sync` of an admin with nothing to save ran out of time.

**Cause.** A regression of [the full look](../full-look.md). The admin queued its word on earlier revocations, the stores refused it, and `sync` waits for the queue.

**Fix.** The look begins only once a quorum of homes has taken a trial object.

**Cost.** Three puts and deletions. On full stores those revocations show as `cut off`, and say that they need room.

**Tests.** `tests/cases/stores/update-on-full-stores-stops-an-admins-sync.py`.
