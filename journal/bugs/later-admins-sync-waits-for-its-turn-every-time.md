# later-admins-sync-waits-for-its-turn-every-time

**Found by.** A tester of recent fixes, a model.

**How it showed.** With all stores up and a staleness bound of 5 s, every `sync --timeout 30s` of the third admin exited 75 and
said `offline`.

**Cause.** engine/upkeep/mod.rs `owes_work` makes every admin owe the closing, and revocation/drain.rs lets it take over only
after its turn, which is counted from the start of the process. It is new with closing older epochs at a sync.

**Fix.** Only the admin that issued the newest epoch closes it for no other reason.

**Cost.** If that admin is stopped first and stays away, pickups move only once another admin runs `cranny run` or changes the keys.

**Tests.** The case of this name, which failed before the fix.
