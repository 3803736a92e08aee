# removed-home-holds-every-done

**Found by.** The replay of the trace `change-stores`.

**How it showed.** After a home store was removed and switched off, a revocation stayed at `cut off` until `store
destroyed`.

**Cause.** The last pass of a cut-off deletes the device's shares and grants from every home that it ever had. A removal
leaves those there for devices that sleep.

**Fix.** Once every device that is in has retired its pickups on that store, each admin clears it, and says so in a note (revocation/vacate.rs).
`Reach::existing` leaves such a store out while it does not answer. One that answers is swept as before, since it may be a backup.

Clearing at once (0ca49a12) deleted a share which a sleeping device still used, so
[one more lost disk shut it out](removal-and-one-wiped-store-shut-a-sleeper-out.md). Merely passing over a silent store would make `done` false
if it came back beside one restored store.

**Cost.** Each admin asks the store once for every name that it has held. A revocation loses a few leases, of 2 s each, in finding it silent. Old
grants and letters stay there.

**Still open.** The wait remains if the store is switched off before every device and then an admin has synced, while a pickup
[from a released program](first-store-of-upgraded-space-blocks-cut-off.md) is kept on it, in a space that has had a vault, for which only lenders could
speak, and once every admin that cleared it is revoked, since `done` cannot rest on their word.

**Tests.** The case of this name, which failed before the fix, and `cleared-home-brings-no-keys-back`. `home-that-is-off-before-it-is-cleared-holds-done`
is expected to fail.
