# lost-helpers-word-keeps-done

**Found by.** Two of 5,000 seeds of the simulator against a thief. The checker was then given an excuse.

**How it showed.** A second stolen device says that pieces of an earlier move are finished, or as an admin that all of it is.
The first revocation said `done`, and went on saying so after that device had been revoked too.

**Cause.** A device's word was doubted only by the job of its own revocation.

**Fix.** Once an admin hears that a helper is lost, it withdraws each `done` that rests on that helper's pieces, and asks the stores
for them at once. It does the same before it ends a job, for the devices that have only its word. If the lost device was an admin that
had called epochs empty, every device withdraws those `done` until that admin's own move is over. The excuse now covers only a liar
that the reporting device has not heard to be lost.

That part cannot be fixed. Until it is known to be lost, the second device's keys open all that the first one's did, and can put it back
under the old names just after any look. So no look makes the answer true, not even one at every name by every device.

The first attempt held `done` until each lost helper's own move was over. With twenty revocations in four minutes, some helper always
was lost, and the third `done` took 224 s. Counting the early look for the helper's own revocation failed too: it comes before the cut-off.

**Cost.** An admin's revocation shows the revocations that it had finished as `cut off` until its own keys are useless. A helper's does so on
admins for the length of a look at its pieces, which each admin makes.

**Tests.** `done_is_withdrawn_once_a_device_that_called_the_move_finished_is_revoked_too`, in `crates/sim/tests/sim/forgeries/moves.rs`.
