# first-store-of-upgraded-space-blocks-cut-off

**Found by.** Reasoning from the fix of [another bug](upgrade-locks-out-earlier-backups.md).

**How it showed.** A space grew from one store to three under the second release, and was then upgraded. With the first store
out, a revocation stays pending.

**Cause.** That release kept the first pickup and left no [forward](../forwards.md). Backups from before the change need that
pickup, so a cut-off must destroy it, which takes its store.

**Fix.** None. Destroying such pickups at the upgrade was built, and locked those backups out. A forward cannot be made afterwards:
it is sealed under the old unwrap key, which only the backups still have, and a key from the ticket would be open to admins. The
sealed shares could be split again over the present homes, as a new kind of pickup. That was not built.

**Cost.** `cut off` waits for that store, or until it is declared destroyed. `cranny passphrase` on a device destroys its old pickups.

**Tests.** The case of this name, which is expected to fail.
