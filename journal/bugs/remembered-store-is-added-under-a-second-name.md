# remembered-store-is-added-under-a-second-name

**Found by.** The tester of stores, backups and upgrades, a model, by reading the look for twins.

**How it showed.** A `store add` was interrupted, and repeated with another name of the same server. Both names became homes. A write was
then called saved on that one disk. The same happens if another admin gives the second name.

**Cause.** `is_twin` looks for a marker, which a store that is still to be added lacks, and asks only `standing.stores` for its trial
object. Nothing looks again when a remembered addition is carried out.

**Fix.** `is_twin` also asks the stores that this admin has yet to add. Before each decision, an admin gives up any addition
whose place already shows the space's marker.

**Cost.** A few gets, and at most one lease's wait, before a rotation that adds a store.

**Tests.** The case of this name, and `two-admins-add-one-store-under-two-names`. Both failed before the fix.
