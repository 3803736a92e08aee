# A file that its user emptied was taken for a power cut's remnant

**Found by.** The project's own journal, where a model had recorded it as a limit.

**How it showed.** An empty or zeroed file that was given an old time was replaced by the saved version.

**Cause.** Any old modification time counted, at any moment.

**Fix.** A file that changed after the process started is never a remnant, nor is one that a program gave another old
time. Keeping it as `.local-1` was rejected: that would publish true remnants.

**Cost.** None. A file that is blanked while Cranny is stopped, and given exactly its recorded time, is still fetched
again.

**Tests.** In `crates/folder/src/tests`: `ages.rs`.
