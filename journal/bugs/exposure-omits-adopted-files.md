# `exposure` omitted files that a device had adopted

**Found by.** The tester of the client, a model, joining with `--names-only` on a folder that had files.

**How it showed.** A laptop joined with `--names-only` on a folder that held copies of documents. It recorded them, and would fetch their
next versions. After its revocation, `exposure --list` named no file.

**Cause.** A device states what it holds before a fetch. `Step::Adopt` records a file that is already there, writes no version, and states
nothing.

**Fix.** None yet.

**Tests.** In `tests/cases`: `exposure-omits-adopted-files`.
