# new-admin-misses-revoked-admins-rotation

**Found by.** A sweep of the simulator with honest faults: seed 23069135 at `c4d3020`.

**How it showed.** An admin wins a ballot unseen as it is revoked. Its revoker appoints another admin, and is lost within
seconds. That one says `done`, and the revoked admin's commit is still in the stores. It had been listed as something that
no protocol avoids.

**Cause.** Three things. The new admin has no letter or grant of that rotation, and was appointed before anyone had
listened for it. A revoker that had heard of it could begin its ballot before it passed the fork on. And a reader that had
cut the signer off dropped the rival chain as soon as a later letter followed.

**Fix.** An admin appoints no admin until it has listened to each revoked one, S after cutting it off. Passing the fork on
sooner would only have shortened the window, and does nothing if the revoker never hears of it. A fork that is found later,
from a report or a store that was out, is passed on with all its sides before any ballot. A reader sets such a chain aside on
disk, and takes it in at its next hearing or last look.

What is left needs a second fault: the letters are hidden at that hearing, by a thief or by stores that have lost them, and
every admin of that time is then lost before its last look.

**Cost.** A promotion or an admin's join that coincides with an admin's revocation takes a rotation of its own, about
2S + L after the request to revoke. It waits for as long as that cut-off does. Other changes of role by the same admin wait with it.

**Tests.** In `crates/sim/tests/sim/ballots.rs`, each with a false `done` before the fix:
`done_covers_a_revoked_admins_last_rotation_though_its_revoker_is_lost_on_appointing_a_deputy` and
`a_deputy_keeps_a_rival_that_was_passed_on_before_a_later_letter`. No test forces the ballot to overtake the letter.
