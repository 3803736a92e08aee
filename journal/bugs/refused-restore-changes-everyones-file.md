# A `restore` that fails on an ignored file has changed it for everyone

**Found by.** The tester of clients and connectors, a model.

**How it showed.** `restore --version` of an ignored file exited 1 with "the ignore rules leave it out". Every other device went back to that version.

**Cause.** `Folder::restore` saves the version and then calls `get`, whose refusal replaces the report.

**Fix.** `restore` does not fetch a file that the rules leave out. It reports the restore, and says that only other devices see it, as `restore --at`
of such a path now does too. If the fetch skips the file for another reason, the error says that everyone else has the version. Refusing beforehand
was tried and dropped: the manual lets a user restore an ignored path by naming it.

**Cost.** None.

**Tests.** The case of this name, which failed before the fix.
