# `card new` waits for a destroyed store

**Found by.** An independent record of real runs, by a model, as a lead.

**How it showed.** One of two stores died during `card new`, and another admin declared it destroyed. The command waited until its timeout, and said that `sync` would finish.
With three stores it ended at once.

**Cause.** A card's stores are printed on it, and one with two needs both for each record. The command repeated that put, and read no news meanwhile.

**Fix.** It reads the news while it waits, and fails once one of the card's stores is destroyed. It says to make another card, and does not choose again by itself, since the first may have been shown.

**Test.** The case of this name, which failed before the fix.
