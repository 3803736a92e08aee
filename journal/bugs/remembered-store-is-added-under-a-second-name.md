# remembered-store-is-added-under-a-second-name

**Found by.** The tester of stores, backups and upgrades, a model, by reading the look for twins.

**How it showed.** A `store add` was interrupted, and repeated with another name of the same server. Both names became homes. A write was
then called saved on that one disk. The same happens if another admin gives the second name.

**Cause.** `is_twin` looks for a marker, which a store that is still to be added lacks, and asks only `standing.stores` for its trial
object. Nothing looks again when a remembered addition is carried out.

**Fix.** None yet.

**Cost.** None yet.

**Tests.** The case `remembered-store-is-added-under-a-second-name`, which is expected to fail.
