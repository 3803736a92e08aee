# `sync` said that all was saved while a row was only in an ignored log

**Found by.** The tester of the daily client, a model.

**How it showed.** With `*-wal` in the rules, a program committed a row and ended without closing the database. `sync` exited
0 with nothing queued or waiting, and a colleague never got the row. `travel --offline` then removed the main file and left
the log.

**Cause.** The main file had not changed, and neither the survey nor `count_unsaved` looks at an ignored path. So the
database was never examined.

**Fix.** A walk lists the ignored logs of files that are not ignored. A survey has the database of each filled one examined, and
`count_unsaved` counts it.

**Cost.** A few bytes of each such log are read in every survey.

**Tests.** The case of this name.
