# A slow restore of a database's log took a row from every device

**Found by.** The tester of the daily client, a model.

**How it showed.** A backup program wrote an old log over the one that `run` had just fetched, and stalled. The half was
saved with the newer main file, and the colleague's last row was gone everywhere.

**Cause.** `examine_whole` leaves databases out, and their own plan waits only while the main file is open.

**Fix.** `examine_whole` judges each file of a database as it does a plain one, and the whole waits if any part does.

**Cost.** For a day after a restore, a changed database is saved one clock tick later.

**Tests.** The case of this name, which failed before the fix.
