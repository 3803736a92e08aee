# first-store-of-upgraded-space-blocks-cut-off

**Found by.** Reasoning from the fix of [another bug](upgrade-locks-out-earlier-backups.md).

**How it showed.** A space grew from one store to three under the second release, and was then upgraded. With the first store
out, a revocation stays pending.

**Cause.** That release kept the first pickup and left no [forward](../forwards.md). Backups from before the change need that
pickup, so a cut-off must destroy it, which takes its store.

**Fix.** None. Destroying such pickups at the upgrade was built, and locked those backups out. A forward cannot be made afterwards:
it is sealed under the old unwrap key, which only the backups still have, and a key from the ticket would be open to admins.

Splitting the sealed shares again over the present homes was designed next, and not built, because it opens a worse hole:

1. If a cut-off does without the first store, that store and a backup together must not give the keys. So the backup needs another store.
2. It knows only the first, so the other's address and credential must lie there.
3. The backup and the upgraded disk share no secret but the ticket: the device file has none of its own, and the unwrap key has changed.
   So whoever ever knew the ticket can read that pointer, or forge one, and the backup cannot tell before it has followed it.

A device cannot know that it is such a backup. So a revoked admin with a credential could send any sleeping device to a server of its choice, and learn
where that is. Any fix therefore needs the user: to name the new stores at the restore, or to give those backups up, as `passphrase` does.

No other design escapes that. A backup from before the change knows only the first store, and must open with it. A store that is out for the
revoker may be up for the thief. Nothing that the revoker does then reaches either, so the two still give the keys, and `cut off` would be false.

**Cost.** `cut off` waits for that store, or until it is declared destroyed. `cranny passphrase` on a device destroys its old pickups.

**Tests.** The case of this name, which is expected to fail. It also checks that `revoke` names `store destroyed`, and that this ends the wait.
