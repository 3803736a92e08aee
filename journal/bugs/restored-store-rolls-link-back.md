# A restored store rolled links back

**Found by.** The tester of vaults and links, a model.

**How it showed.** Links gave old text and a deleted file for good, also after `check --repair`.

**Cause.** The sweep looked only at ended links.

**Fix.** It also reads each open link's head on that store, and has one that is behind put again.

**Cost.** One request for each open link in a sweep.

**Tests.** The case `restored-store-rolls-link-back`.
