# A `restore` that fails on an ignored file has changed it for everyone

**Found by.** The tester of clients and connectors, a model.

**How it showed.** `restore --version` of an ignored file exited 1 with "the ignore rules leave it out". Every other device went back to that version.

**Cause.** `Folder::restore` saves the version and then calls `get`, whose refusal replaces the report.

**Fix.** None yet.

**Tests.** The case of this name.
