# admins-queued-change-leaves-no-history

**Found by.** The tester of compaction, a model.

**How it showed.** An admin's change stayed queued for the history period. A colleague's version was freed within a second of being replaced.

**Cause.** The period ran from when a manifest was applied, which for a device's own is when it is queued.

**Fix.** Saving a manifest begins the period anew for what it superseded.

**Cost.** None in requests.

**Tests.** `tests/cases/history/admins-queued-change-leaves-no-history.py`.
