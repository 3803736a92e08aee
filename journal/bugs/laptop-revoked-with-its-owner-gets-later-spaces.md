# A laptop that was revoked with its owner got her later spaces

**Found by.** A tester, a model, playing a newsroom's operator.

**How it showed.** An editor revoked a person from one space. Her desktop later joined another, and her laptop got its files unasked.

**Cause.** A tie ended only if an open space showed the peer as revoked, and the desktop could no longer open that one.

**Fix.** A device that loses sight of a space ends its ties, and the gate asks for a tie that stands. See [the design](../pairings-that-lapse.md).

**Tests.** The case of this name, `paired-laptop-gets-spaces-once-its-revocation-is-out-of-sight` and `pairing-again-after-a-lost-space-brings-later-spaces`.
Each failed before the fix.
