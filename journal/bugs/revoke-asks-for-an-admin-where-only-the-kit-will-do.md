# `revoke` asks for an admin where only the kit will do

**How it showed.** A member revoked its owner's admin, which had since let in every admin that was left. It asked for an admin's `revoke` for ever, though it would believe none.

**Fix.** That has a blocker of its own, which names the kit.

**Tests.** `an_owners_revocation_asks_for_the_kit_if_the_lost_admin_has_since_let_in_every_other`.
