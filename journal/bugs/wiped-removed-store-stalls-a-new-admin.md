# A removed store that was wiped stalls a new admin

**Found by.** A tester of the change that made `done` wait for such a store, a model.

**How it showed.** A revocation was done. Then a home store was removed, and wiped before it was cleared. On an admin who joined later, `sync` and `travel` ran until
their time was up, and asked for `store destroyed`. Before that change they ended.

**Cause.** Each new admin repeats the old cut-offs once. That pass had begun to fail on a removed home that shows nothing of the space.

**Fix.** A repeat does not ask, since no verdict waits for it.

**Cost.** None. A removed store that is switched off still holds such an admin up until `store destroyed`, as it did before.

**Tests.** The case of this name, which failed before the fix.
