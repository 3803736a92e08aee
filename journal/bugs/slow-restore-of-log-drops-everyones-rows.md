# A slow restore of a database's log took a row from every device

**Found by.** The tester of the daily client, a model.

**How it showed.** A backup program wrote an old log over the one that `run` had just fetched, and stalled. The half was
saved with the newer main file, and the colleague's last row was gone everywhere.

**Cause.** `examine_whole` leaves databases out, and their own plan waits only while the main file is open.

**Fix.** None yet.

**Tests.** The case of this name, which is expected to fail.
