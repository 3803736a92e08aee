# folders-web-link-holds-hidden-secrets-unsaid

**Found by.** A trial of web links by a model, and then the tester of admitted faults, also a model.

**How it showed.** A folder's link gave `.env` and `.git/config`, and `share` printed only a count.

**Cause.** Every file below the folder was packed.

**Fix.** Names that begin with a dot, below the shared folder, are left out and named. One can still be shared by itself.

**Cost.** A script that relied on hidden files in the ZIP file must share those by themselves.

**Tests.** The case of this name, which failed before the fix.
