# A stolen admin appoints one that lacks the warden key

**Found by.** The simulator, against a thief (`thief --lenders` 40210117 at `18e69dc`, not replayed).

**How it showed.** That admin closed no epoch, so its revocations waited and its vault was not emptied.

**Cause.** Tickets are sealed to the warden key, and the thief's grant left its secret out. The simulated users did not do as `status`
said, since that advice was only a text.

**Fix.** The engine behaves as before. The advice is an `Obstacle` now, which the simulated users follow like the other calls for the kit. Another admin's next
rotation brings the key, and it makes one unasked when it takes the closing over. With none left, the kit does.

**What no protocol avoids.** Checking the key at the appointment gains nothing. A device that refused would leave the space with no
admin, which also takes the kit, and a stolen admin can bring that about anyway. Closing without the key would tell every member
`cut off` of a device that is not. Members cannot hold the key, or any of them could lock the others out.

**Cost.** None.

**Tests.** `an_admin_that_a_thief_gave_no_key_gets_it_from_another_admin_or_the_kit` shows both ways out. It pins behaviour that was there.
