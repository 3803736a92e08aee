# Lifting an ignore rule revived deleted files

**Found by.** The tester of folders, a model.

**How it showed.** Untouched copies under a rule were published as new when it went, though colleagues had deleted or
renamed them.

**Cause.** Ignoring a file dropped its record.

**Fix.** The record is shelved, and returns if the file is untouched. A change of rules also has unrecorded files
judged as at a join, which covers those that never had one.

**Cost.** A row for each file that was ignored after it had synced, and one reading of all histories after a change of
rules.

**Tests.** In `tests/cases`: `lifted-ignore-rule-revives-deleted-files`. In `crates/folder/src/tests`: `ages.rs`.
