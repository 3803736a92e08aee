# home-that-is-off-before-it-is-cleared-holds-done

**Found by.** A model, as what the fix of [removed-home-holds-every-done](removed-home-holds-every-done.md) leaves.

**How it showed.** A home store was removed, and switched off before one device had synced. That device's revocation stayed at `cut off` until
`store destroyed`.

**Cause.** The store still has one of that device's shares. With one other home that goes back to a backup, the two would open its pickup, so `done`
would be false.

**Fix.** Open. Clearing the store at its removal was tried, and [shut a sleeping device out](removal-and-one-wiped-store-shut-a-sleeper-out.md) once one
more disk was lost. Passing over the silent store breaks the promise above. An admin could first put a new share on the new store, but a sleeping
device knows only its old homes and would not look there, so that takes a change of protocol.

No design says `done` here without the user. The sleeper must outlast one lost disk among the homes that it knows, so the removed store and either other one must open its pickup.
A store that is off for good answers as one that is out for the revoker alone. So that share may still be served, and one restore elsewhere would complete it.

**Tests.** The case of this name, which is expected to fail. It also checks that `revoke` names `store destroyed`, and that this ends the wait.
