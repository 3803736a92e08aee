# Commands wrote back a store's whole description

**Found by.** The tester of the operator's tools, a model.

**How it showed.** `store check` brought back a credential that was replaced during its probe. `store credential` took back a remembered removal. `store add --staleness` said "added" of a known store and ignored the bound, so a later `cut off` was false.

**Cause.** Each built a whole description from the one that it had read before its wait, and that replaced any wish.

**Fix.** `Space::change_store` takes the description that the caller began with, and applies only the difference to what is planned. Asking for the former state takes back only that part. `store add` probes and applies a new bound.

**Cost.** None.

**Tests.** The cases `store-check-brings-back-a-replaced-credential`, `store-credential-drops-a-remembered-removal` and `store-add-ignores-a-new-staleness`.
