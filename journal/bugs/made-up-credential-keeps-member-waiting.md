# A credential that a revoked admin had dropped kept a member waiting

**Found by.** The simulator, against a thief (`thief` 31400745 at `5e8e49d`). The script comes from reading the code, not from that run.

**How it showed.** A stolen admin listed a strong credential in one epoch, and dropped it in the next. The admin reached `done`, and
a member that had seen both epochs asked for ever for the credential to be cancelled.

**Cause.** A device keeps in doubt whatever a revoked admin called harmless. An admin's doubts end with its next rotation. A member's ended
only by testing a replaced credential, and a device's own login or the one in use cannot be tested so.

**Fix.** Once an admin has finished the move, a member that did not ask for the revocation leaves those to that admin, who has tried
the stores and heard its user. It still tests the replaced ones. The simulated users now also cancel what a member asks for: a simulated store
accepts any credential until then, where a real one refuses one that is made up.

**Cost.** If no remaining admin saw the earlier epoch, the member's `done` is now no more cautious than the admin's.

**Tests.** `a_login_that_it_made_up_holds_a_member_back_no_longer_than_the_admin`.
