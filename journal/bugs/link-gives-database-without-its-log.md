# A link gave a database without its log

**Found by.** The tester of the daily client, a model.

**How it showed.** `share` exited 0 for a database that was saved with a log. `open` gave the main file, which lacked a saved
row.

**Cause.** A link follows one document, and nothing asks whether that has a partner.

**Fix.** `share` refuses a database that is saved with a log, and says to close it. A link that exists keeps the last version that was whole
by itself, `status` says so, and it goes on at the next such version.

**Cost.** A database whose program always leaves a log cannot be shared, only an export of it.

**Tests.** The case of this name, and `link-follows-database-into-its-log`.
