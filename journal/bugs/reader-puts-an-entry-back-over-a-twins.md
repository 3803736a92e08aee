# reader-puts-an-entry-back-over-a-twins

**Found by.** An admission in the project's own records, reproduced by a developer, a model.

**How it showed.** A reader that missed the last entry of a forked log put its own copy back, over what the other writer had just put there.

**Cause.** No look can show a put of the last S.

**Fix.** Until a closing holds the fork, a reader carries that log's lost end in its own log instead. One that knows of no fork still puts entries back. A thief gains nothing by that, since it can overwrite the entry itself.

**Cost.** The gap stays until its author runs or the keys change.

**Tests.** `images::a_reader_carries_the_lost_end_of_a_forked_log…`.
