# A thief spends an invite itself, and `done` does not wait for it

**Found by.** A model, reading the recorded limits.

**How it showed.** The thief let a device of its own in with a code that a colleague also held. That device went with it, and `done` came, though the thief could still answer the colleague.

**Cause.** An invite counted as spent once its joiner was revoked.

**Fix.** An invite from before `--since` stays open if its joiner came in after that time, and is revoked.

**Cost.** `done` waits for its expiry, or for `--without`.

**Tests.** `done_waits_for_an_invite_that_the_thief_has_used_itself`.

**Later.** A cancellation counts by its first sight (`done_waits_for_an_invite_that_its_thief_calls_long_cancelled`).

**Left.** Devices that are no admins leave no counterfoils. A chain for each device could fix that, and was not tried. `done` says to use none of their invites.
