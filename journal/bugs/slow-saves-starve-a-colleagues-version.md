# Each slow save made a colleague's version wait anew

**Found by.** The replay `faults --devices 40 --latency-ms 150 1500 --seed 880101`, traced by a model.

**How it showed.** One file reached a folder 30.5 s after it was saved. Its user had edited it twice meanwhile. In the
simulator, a user who edits every 6 s while saves take 5 s never gets the colleague's version.

**Cause.** A colleague's version waits 8 s for the user's own change to be saved. That wait ended with the save. If the
next edit came before the version was fetched, it called the fetch off and began another 8 s.

**Fix.** The 8 s run once, for as long as the path has news that is not placed (`crates/folder/src/contests.rs`).

**Cost.** Such a user sees a conflict copy sooner. Prose is still merged afterwards.

**Tests.** `a_colleagues_version_does_not_wait_anew_for_each_of_many_slow_saves`. No case shows it on the program.
