# order-stays-done-after-its-space-is-restored

**Found by.** A model, as a tester of the operator's tools.

**How it showed.** A space's store and its only admin went back to a backup from before an order. `org revoke` still said `done`, and the laptop read a later file.

**Cause.** The operator kept an admin's `done` when its next report had no answer, since admins forget asks after 14 days. He never asked again, and a later order had taken the ask out of the inbox.

**Options.** Simply dropping such answers would have a running operator repeat every order for ever, and an admin keeps only 1,024 asks in a space. A mark for revoked entries in each report would also show older restores, but changes the stored reports.

**Fix.** The ledger notes a `done` that an admin has dropped, and it no longer counts. In an order's first 14 days it outweighs the other admins until that admin says `done` again, and a running operator asks again. `org revoke` always asks again.

**Cost.** Repeating an order that the admins have forgotten waits for one of them.

**Tests.** The case of this name, and `an_order_that_its_admin_has_forgotten_is_put_again_only_on_request`.
