# A card misses a space that was joined just before the theft and a restore

**Found by.** A tester, a model.

**How it showed.** A laptop joins a second space with no `run`, and is taken before its next `sync`. Its card's own store then goes back to before the join. `card use` exits 0 and lists only the first space.

**Cause.** The [bookmark](card-misses-a-space-after-a-restore-since-the-theft.md) goes only to spaces that are open, and `join` opens no other. `create` does, and so does a running device.

**Fix.** Each command that enters a space opens the others for a few seconds, if their homes are not the card's, and leaves the bookmark. `join` does so while it waits to be let in, and again
at its end. It names each space whose stores did not answer.

**Tests.** The case of this name and `join-says-that-its-card-could-miss-a-restore`. Both failed before the fix.
