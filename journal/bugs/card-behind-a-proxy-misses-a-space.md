# A card behind a proxy misses a space, and exits 0

**Found by.** A model, while it looked for other readers that take [a record that does not open](../unreadable-records.md) for an absent one.

**How it showed.** A proxy spoiled the later records of a card's log, and their receipts. `card use` cut off one of two spaces, and exited 0.

**Cause.** Cards read without `Reach::find`, and dropped the copies that did not open. So the log seemed to end early.

**Fix.** If copies are served and none opens, the read goes through `Reach::find`. Garbage in a card's log now delays its cut-off by one trial. If the store refuses that, the record counts as absent.

**Test.** [The case](../../tests/cases/cards/card-behind-a-proxy-misses-a-later-space.py).
