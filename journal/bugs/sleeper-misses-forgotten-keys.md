# sleeper-misses-forgotten-keys

**Open.** Found by an admission in the project's own records, and shown in the simulator by a developer, a model.

**How it shows.** The keys change while one device sleeps. All stores and the only admin then go back to one backup, and the admin stays off.
The other devices save under the new keys, and the sleeper sees none of it. Nothing is lost: all is seen once the admin is online.

**Cause.** The sleeper's grant is gone, and only its issuer can name it.

**Why it stays.** No fix was built. A device on the new keys could hand them over as it reports them to admins. But that epoch's closing
points to an archive that the stores have lost too, which stops the sleeper's reading until an admin writes it anew. The sleeper would
lose sight of the old keys' saves and gain nothing. A fix needs members to restate an archive, which only admins are trusted to do.

**Test.** The `limit_` test in `crates/sim/tests/sim/witnesses.rs`.
