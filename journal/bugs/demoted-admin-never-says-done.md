# A demoted admin never says `done`

**Found by.** The simulator: `clones` 4104001930, and `faults` 4101003831 and 7301000864. A model traced them.

**How it showed.** An admin asked for a revocation, and turned out to be demoted. An admin then revoked the same device, and said `done`. The first stayed at `cut off`, and went on asking for an admin's `revoke`.

**Cause.** Its own request would have taken along a device that the lost one had let in, and the admin had spared that. Nothing named the device, and only its revocation could end the wait.
The same `--since` on the admin need not help: in 7301000864 the demoted one had slept, and dated an old enrolment from when it woke.

**Fix.** The wait is right, since the admin that spared the device may be that very device. So `cranny devices` names it, as it does one whose date a thief can have forged, and `devices --checked` ends the wait.

**Tests.** `a_demoted_admin_says_done_once_its_user_knows_the_device_that_an_admin_has_spared`.
