# one-lost-blob-among-many-is-missed

**Found by.** An admission in the project's own records, shown on the real programs by a developer, a model.

**How it showed.** A store lost one blob of 300 that were new since the admin's last look. The next look passed it as whole.

**Cause.** A look asked for a sample of 64 new uploads, and then counted all as seen.

**Fix.** It asks for a blob of every new upload, as it does for every new log entry.

**Cost.** One request to each store for each upload, once. Some stores send the whole blob.

**Tests.** `tests/cases/revoke/one-lost-blob-among-many-is-missed.py`, and `crates/sim/tests/sim/witnesses.rs`.
