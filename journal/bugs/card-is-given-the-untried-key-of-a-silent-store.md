# A card was given the untried credential of a silent store

**Found by.** A review of the known limits, by a model.

**How it showed.** A store that was out went by its last trial, so a card could be given a credential that had begun to list.

**Cause.** An outage of one home was not to keep a card behind.

**Fix.** The device notes two bytes of a hash of each credential that its card knows. Only those pass untried. Any other waits for a trial, which each `sync`
makes.

**Cost.** A card that is made during an outage is kept on fewer stores.

**Tests.** The case of this name, which failed before the fix.
