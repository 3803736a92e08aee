# offline-travel-removes-open-file

**Found by.** The tester of the operator's tools, a model.

**How it showed.** `travel --offline` removed a file that a program had open, and its buffered line was lost.

**Cause.** It compared stamps only.

**Fix.** A file that is open for writing counts as unsaved, and is never removed as a saved one.

**Cost.** Each file is opened once when unsaved work is counted.

**Tests.** In `tests/cases`: `offline-travel-removes-open-file`.
