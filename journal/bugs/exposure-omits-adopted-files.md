# `exposure` omitted files that a device had adopted

**Found by.** The tester of the client, a model, joining with `--names-only` on a folder that had files.

**How it showed.** A laptop joined with `--names-only` on a folder that held copies of documents. It recorded them, and would fetch their
next versions. After its revocation, `exposure --list` named no file.

**Cause.** A device states what it holds before a fetch. `Step::Adopt` records a file that is already there, writes no version, and states
nothing.

**Fix.** A device notes a place as held whenever its index records a file there that it neither follows nor wrote (`Shared::record`). That
also covers a file that is reused for another document with the same bytes. What an earlier release adopted is noted when the index is loaded.

**Cost.** The statement is saved by the end of that sync, and not before the record: the file was there already. A few look-ups at each start
for each such file. A rename of a fetched file adds its new name to the statement.

**Tests.** In `tests/cases`: `exposure-omits-adopted-files`.
