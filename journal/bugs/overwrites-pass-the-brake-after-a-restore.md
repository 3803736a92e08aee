# Overwritten files passed the brake in the day after a restore

**Found by.** The folder's random test of mishaps, at seed 730204, and under load at 23136. A model ran it.

**How it showed.** 24 files were turned into noise, and some of them reached the other device unasked.

**Cause.** While a restore may go on, a file that has just been written is put off, and one that may be a half is compared first. The brake
then met them a few at a time, and let the first 20 pass.

**Fix.** `examine_whole` shows the brake all that is destroyed before it puts any off.

**Cost.** In that day, the start of each changed file is read twice.

**Tests.** Seed 730204 in `mishaps_that_once_failed_change_nothing`.
