# One store was taken for two under two names

**Found by.** Testers, which are models: that of the connectors (`create`), the one who tried to break the fixes for revocation, logins and refills
(the wiped store), and that of stores, backups and upgrades (the rest, by reading).

**How it showed.** `create` took `127.0.0.1` and `localhost` for two homes. So did `store add`, if the store had just been wiped, if an interrupted
addition was repeated under the other name, or if another admin gave that. A write was called saved with one copy. One lost disk then took it, and
two of a device's three shares.

**Cause.** A store's identity was the text of its URL. After the first fix `store add` went by the space's markers, which a new disk lacks, as does a
store that is still to be added. After the second, `is_twin` asked only `standing.stores`, and nothing looked again when a remembered addition was
carried out.

**Fix.** `create` puts different bytes under one name on all its stores, and refuses two that serve each other's. `store add` refuses a place that
shows the space's markers. It also puts a trial object there, waits S, and asks for it from each of the space's stores and each that this admin has yet
to add. Before each decision, an admin gives up any addition whose place already shows the marker.

**Cost.** `store add` takes S longer, and up to 3L more while a store is out. A rotation that adds a store takes a few gets, and at most one lease's
wait. A server cannot be renamed by adding it under its new name with the same path: add an empty path on it.

**A store that is out.** One that does not answer in three tries is passed over, or no dead one could be replaced. The admin repeats the trial when it is back, removes
the new name if they are one place, and says so in its status. Until that admin runs again, the place counts twice.

**Tests.** The cases `one-store-under-two-names`, `wiped-store-whose-old-name-is-out-counts-twice`, `wiped-store-is-added-under-a-second-name`, `remembered-store-is-added-under-a-second-name` and
`two-admins-add-one-store-under-two-names`.
