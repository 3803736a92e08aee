# A card misses a space if its store goes back after the theft

**Found by.** The model that fixed [a restore before the theft](card-exits-0-after-its-store-went-back.md), as what that fix leaves.

**How it showed.** The card exits 0 and lists only the spaces that its store knew at the backup. The laptop goes on in a later one.

**Cause.** Only the device knows how long the log was, and it no longer runs for its owner.

**Fix.** The device leaves a *bookmark*, the position of the log's last record, on each space's homes unless those all keep the log. A card that finds a bookmark past its log waits S and
reads again. If the record is still missing, `card use` says `pending` and `card check` fails. Earlier releases never ask for that name.

**Cost.** A put on those homes whenever the log has grown, at the next `sync` or within a minute in `run`. The small object is never deleted. The card gives its look 4 s, and does without an answer.

**Still open.** If every store that the card knows goes back, no client can tell. Nor can it if the device was taken before it had opened an older space again.

**Tests.** The case of this name, which failed before the fix. [An open case](../../tests/cases/cards/card-misses-a-space-if-all-its-stores-go-back.py) has every store go back.
