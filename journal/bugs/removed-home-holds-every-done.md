# removed-home-holds-every-done

**Found by.** The replay of the trace `change-stores`.

**How it showed.** After a home store was removed and switched off, a revocation stayed at `cut off` until `store
destroyed`.

**Cause.** The last pass of a cut-off deletes the device's shares and grants from every home that it ever had. A removal
leaves those there for devices that sleep.

**Fix.** It is open. Two ways were weighed, and neither was built. Deleting all shares at the removal leaves each
sleeping device with no share to spare, or with none where that was the only home, and later admins would need a new
record saying that it was done. Passing over a silent store would make `done` false if it came back beside one restored
store.

**Cost.** None yet.

**Tests.** The case `removed-home-holds-every-done`, which is expected to fail.
