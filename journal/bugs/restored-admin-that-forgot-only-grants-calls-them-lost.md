# A restored admin that had forgotten only grants called them lost

**Found by.** An admission in the project's own records, shown on the real programs by a developer, a model.

**How it showed.** `check` exited 1 on stores that had everything.

**Cause.** A disk gives up its hashes of grants when it finds a manifest that it has forgotten. A repair that made a grant anew wrote none.

**Fix.** That repair ends with an empty manifest.

**Cost.** One manifest.

**Tests.** `tests/cases/restores/restored-admin-that-forgot-only-grants-calls-them-lost.py`.
