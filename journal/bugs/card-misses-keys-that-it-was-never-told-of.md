# A card exited 0 over keys that it was never told of

**Found by.** The testers of cards, known issues and open leads, all models.

**How it showed.** A card that was made after `travel --offline`, or after a `travel` that an outage had stopped, exited 0. The disk or a backup then opened that space.

**Cause.** A log listed only the entries that were open when the card was made, or began later. It had no way to say that there were others.

**Fix.** The device tells the card of each space with keys that no sheet names: one that it could not open, is joining or leaving, has abandoned, or has an earlier entry in.
The card says `pending` there, and `sync` and `status` name it, until the keys are gone. See [the decision](../what-a-card-cannot-reach.md).

**Cost.** Release 0.3.0 takes such a record for a gap, and says `pending` in every space.

**Tests.** The cases `card-misses-an-entry-from-before-it`, `new-card-drops-a-space-left-offline` and `new-card-omits-a-half-removed-space`.
