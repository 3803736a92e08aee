# A card misses a space that was joined just before the theft and a restore

**Found by.** A tester, a model.

**How it showed.** A laptop joins a second space with no `run`, and is taken before its next `sync`. Its card's own store then goes back to before the join. `card use` exits 0 and lists only the first space.

**Cause.** The [bookmark](card-misses-a-space-after-a-restore-since-the-theft.md) goes only to spaces that are open, and `join` opens no other. `create` does, and so does a running device.

**Open.** No fix was tried. `join` could open the other spaces, but would then wait for their stores.

**Test.** The case of this name, which is expected to fail.
