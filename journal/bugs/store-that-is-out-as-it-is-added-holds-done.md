# A store that is out as it is added holds `done`

**Found by.** A tester, a model. No release has the bug.

**How it showed.** A store stopped answering between the probe and the end of `store add`. Another admin then found it empty, and no revocation was `done` without `store restored`.

**Cause.** Only `sync` and `run` told the others that a store had missed its first marker.

**Fix.** A command that changes the stores tries that marker once more before it ends, and tells of one that is still missing (`mark_new_stores`).

**Cost.** It waits up to a lease for a new store that is silent. A command that is killed before then has told nobody.

**Tests.** The case of this name, which failed before the fix.
