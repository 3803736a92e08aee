# reader-replays-old-bulletins

**Found by.** The simulator, when a change to the look at the stores shifted its draws. A model traced it.

**How it showed.** After two minutes offline a reader fetched 638 entries from the logs. Its status called its news 17 s old,
while its lane was nearly two minutes behind. Only the other lane's board brought the rest.

**Cause.** Its last poll before the outage had brought no bulletin. The first one after it brought eight old ones, and the
cadence took that for stores that show bulletins two minutes late. The reader then read on at the relay's pace, and dated
each bulletin as if it were new.

**Fix.** A poll that is more than a batch behind, and brings at least half of one, teaches the cadence nothing.

**Cost.** None.

**Tests.** `overload::a_reader_that_was_cut_off_for_two_minutes_catches_up_from_bulletins`, with the draws of 7beb0dd.
