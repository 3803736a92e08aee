# removed-home-holds-every-done

**Found by.** The replay of the trace `change-stores`.

**How it showed.** After a home store was removed and switched off, a revocation stayed at `cut off` until `store
destroyed`.

**Cause.** The last pass of a cut-off deletes the device's shares and grants from every home that it ever had, and a removal
left those there. Links and the check of a lost helper's pieces needed that store too.

**Fix.** Each admin clears the store while it answers, and says so in a note (revocation/vacate.rs). `Reach::existing`, which all of
those callers pass, leaves out such a store while it is out. One that answers is swept as before, since it may be a backup.
Merely passing over a silent store would make `done` false if it came back beside one restored store.

**Cost.** A device that sleeps through the removal has no share to spare until it syncs. Each admin asks the store once for every name
that it has held. A revocation loses a few leases, of 2 s each, in finding it silent. Old grants and letters stay there.

**Still open.** The wait remains in a space that has had a vault, for which only lenders could speak, and when every admin that
cleared the store is revoked, since `done` cannot rest on their word.

**Tests.** The cases `removed-home-holds-every-done` and `removed-home-is-cleared-at-once`.
