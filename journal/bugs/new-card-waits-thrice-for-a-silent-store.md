# `card new` waited three times for a silent store

**Found by.** A tester of the earlier fixes, a model. It is a cost of [trying each credential](card-is-given-the-untried-key-of-a-silent-store.md).

**How it showed.** With one of three homes silent, the card showed after 20 s, and the command ended after 34 s.

**Cause.** The store was tried for the card itself, for its first sheet and for its second.

**Fix.** A store that the first trial finds silent is not tried again by that command. The card shows after 16 s, and the command ends after 26 s. Any command
that writes gives its last put the final 10 s.

**Cost.** If the store comes back in those seconds, the card hears of it at the next `sync`. Until it does come back, each `sync` tries it for 4 s.

**Tests.** The case of this name, which failed before the fix.
