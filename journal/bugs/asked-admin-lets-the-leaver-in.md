# asked-admin-lets-the-leaver-in

**Found by.** A model, as a tester of organisations.

**How it showed.** An admin that had heeded an order let the leaver into another space: on his other enrolled device, or on any after `org rekey`.

**Cause.** An ask had only the tags that were tied to its space. And an admin drops the old key's asks, while the operator never repeated one that was `done`.

**Fix.** An ask has all of its target's tags. For an order's first 14 days, the operator puts it again to each admin whose last report is under an earlier key, or has dropped it.

**Cost.** Between a new key and the operator's next round, the admin still knows of no order.

**Tests.** The case of this name, and `a_running_operator_puts_a_recent_order_again_under_a_new_key`.
