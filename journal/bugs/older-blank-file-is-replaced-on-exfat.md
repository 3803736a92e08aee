# An older empty file passed for a power cut's remnant on exFAT

**Found by.** The project's own manual, where a model had recorded it as a limit.

**How it showed.** One that was moved over a colleague's file was replaced by the saved version.

**Cause.** With no time of change to go by, any old time counted.

**Fix.** No download leaves a time from before its version's, so a fetched file with such a time is an edit.

**Cost.** None. Two cases are left, which no stamp tells from a remnant: a blank file with exactly the recorded time,
and, on such a disk, an older one over a file that this device wrote. Publishing those would publish true remnants.

**Tests.** In `tests/cases`: `older-blank-file-is-replaced-on-exfat`. Open: `zeros-with-the-old-time-are-fetched-again`.
