# admins-sync-fails-on-full-stores-with-nothing-to-save

**Found by.** A tester of recent fixes, a model.

**How it showed.** An admin let another in and shut the laptop, and the stores filled. Each `sync` then waited until its timeout
and said `offline`.

**Cause.** engine/upkeep/mod.rs `owes_work` makes a closing urgent whenever `are_all_up`, and a full store counts as up. It is
new with closing older epochs at a sync.

**Fix.** A closing that only frees pickups is a step of its own, after all that is owed (engine/upkeep/tidy.rs). It begins only if every home
takes a trial put. Giving it up once it had failed was tried first, and was too late, since its records were queued by then.

**Cost.** One put of 32 KiB and one deletion on each home, before each such closing. Stores that fill up in the middle of one still leave
its records queued, as they do any other.

**Tests.** The case of this name, which failed before the fix.
