# removed-home-holds-every-done

**Found by.** The replay of the trace `change-stores`.

**How it showed.** After a home store was removed and switched off, a revocation stayed at `cut off` until `store
destroyed`.

**Cause.** The last pass of a cut-off deletes the device's shares and grants from every home that it ever had. A removal
leaves those there for devices that sleep.

**Fix.** None. In 0ca49a12 each admin cleared the store while it answered, and noted that in its log. That deleted a share which a
sleeping device still used, so [one more lost disk shut it out](removal-and-one-wiped-store-shut-a-sleeper-out.md), which is worse
than a wait. It was taken back. Left to try: the same, but only once every device has moved its pickup. Merely passing over a silent
store would make `done` false if it came back beside one restored store.

**Tests.** The case `removed-home-holds-every-done`, which is expected to fail.
