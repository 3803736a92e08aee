# A conflict on an open file showed one version under two names

**Found by.** The tester of folders, a model.

**How it showed.** The user deleted the duplicate, which deleted the only version of his text.

**Cause.** The conflict copy was placed while its version could not leave the open file's path.

**Fix.** The copy waits with the open file. Within a job, any failure of one end of a handover now holds back the
other, where only an outage did.

**Cost.** The conflict shows only once the file is closed.

**Tests.** In `tests/cases`: `open-file-conflict-shows-own-text-twice`.
