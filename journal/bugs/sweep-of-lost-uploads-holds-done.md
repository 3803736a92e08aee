# A sweep looked for lost uploads one at a time

**Found by.** The simulator, against a thief (`thief --lenders` 992000027 at `f151cae`).

**How it showed.** A vandal destroyed a dozen uploads and put junk at their old names. The move took over 13 minutes, and the run's time ran out.

**Cause.** Proving a blob lost takes S for each epoch that it could have moved to, three times over, and the sweep did so for one upload after another.

**Fix.** It rescues eight at a time. The wait still grows with the number of lost uploads and of unfinished moves.

**Cost.** Up to eight blobs in memory.

**Tests.** None is scripted. That seed passed with the change, and the cause was read from its narration and the code.
