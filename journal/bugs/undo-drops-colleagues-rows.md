# `undo` took a colleague's rows out of a database that it named as left alone

**Found by.** The tester of the daily client, a model.

**How it showed.** A database was saved with a log. A thief added a row and closed it, and a colleague added another. `undo`
exited 0, said "Left alone", and put back the old database for everyone. If the later row was only in a new log, a row from
before the loss went too. The history still has them.

**Cause.** The log is judged as a document of its own, and the thief's removal of it still stands. `Rewrite::with_logs` then
adds the old main file, over whatever is there.

**Fix.** `Rewrite::spare_databases` takes a log out of the plan if it would return alone to a database that has other bytes or
another log by now. It is named as left alone.

**Cost.** Where a log returns alone, planning reads the catalogue once more. The rows of a log that is left alone do not
come back.

**Tests.** The case of this name.
