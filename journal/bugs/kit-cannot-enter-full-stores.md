# kit-cannot-enter-full-stores

**Found by.** The tester of the operator's tools, a model.

**How it showed.** With the only device lost and the stores at their quota, `recover --check` said that the kit works,
and `recover` exited 75 with no file. The stores held garbage, but only a device that is in can compact, or cut the lost
one off.

**Cause.** `recover` in engine/src/entry/recover.rs puts a pickup and its records before it fetches anything, and
`try_kit` only reads.

**Fix.** `--check` puts 256 kB on a quorum of the homes and deletes it. `recover` makes room (entry/room.rs): it deletes one copy
of blobs whose three it has just read, until each home takes 256 kB, and notes them for the new device to make again.

| other way | catch |
|---|---|
| Delete garbage. | The history period runs from when a device learns of a version, and the lost device's view holds it back. |
| Keep an object in reserve on each home. | It helps no space that is full already, and every space pays for it. Not built. |
| Fetch files without becoming a device. | A new mode, which could not compact. |

A first trial of 32 kB passed stores on which a recovery, which put 53 kB in a space of one device, then stopped.

**Cost.** `--check` writes, can leave one such object on a home that is slower than 3 s, and fails on full stores even where a recovery
could make room. Up to 64 MiB of each home's blobs have two copies until there is room again. If the recovery fails all the
same, they stay so until an admin's `check --repair`.

**Still open.** One or two stores hold no copy that a save could do without, and nor does a space with hardly any content.

**Tests.** The cases `kit-check-passes-full-stores`, `kit-cannot-enter-full-stores` and `kit-empties-full-stores`.
`kit-cannot-enter-a-lone-full-store` is expected to fail.
