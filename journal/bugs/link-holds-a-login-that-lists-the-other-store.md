# A link holds a login that lists the other store

**Found by.** The tester of stores, a model.

**How it showed.** `share` and `card new` handed out a login that could list the space's other store on the same server.

**Cause.** Only the link's or the card's own store was tried.

**Fix.** `may_hand_out` also tries the neighbours. A device does the same for a card before it makes one, and each hour. There a trial that is left open changes nothing.

**Cost.** A space whose narrow store shares its login with a listing one on that server needs another login before it can share.

**Tests.** The case of this name, and `second-stores-login-lists-the-first` for cards. Both failed before the fix.
