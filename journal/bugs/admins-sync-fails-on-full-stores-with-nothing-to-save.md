# admins-sync-fails-on-full-stores-with-nothing-to-save

**Found by.** A tester of recent fixes, a model.

**How it showed.** An admin let another in and shut the laptop, and the stores filled. Each `sync` then waited until its timeout
and said `offline`.

**Cause.** engine/upkeep/mod.rs `owes_work` makes a closing urgent whenever `are_all_up`, and a full store counts as up. It is
new with closing older epochs at a sync.

**Fix.** None yet. Giving the closing up once it has failed was tried, and the `sync` still exited 75, probably for a record that the
closing had queued. A trial put before it begins is left to try. The change that caused it stays, since it ends a lock-out and a leak.

**Tests.** In `tests/cases`: `admins-sync-fails-on-full-stores-with-nothing-to-save`.
