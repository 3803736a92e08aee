# check-cannot-record-settle

**Found by.** The tester of the connectors, a model.

**How it showed.** Once a store had begun to ignore early deletes, `store check FOLDER` and `store credential` failed
for good.

**Cause.** The probe added `settle=2s` to the URL, and a store's URL cannot change.

**Fix.** For a store that is in use, the probe raises the staleness bound instead. A revocation leaves objects alone for
that long before it deletes them.

**Cost.** Every revocation on such a store waits out the higher bound.

**Tests.** In `tests/cases`: `check-cannot-record-settle`.
