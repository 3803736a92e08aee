# joiner-of-an-admins-copies-is-left-behind

**Found by.** The simulator: `clones` 4104000673 at `1110c933`. That seed passes at `cf04aa18`, where its timings differ. A model read the narration.

**How it showed.** Four copies of an admin's disk ran at once. Three of them enrolled one writer within 1.3 s, two of them under one sequence number.
A second admin, which joined at the same time, changed the keys at 61 s. The writer never got the new ones, and saved under the old at 62 s.
The second admin lacked that save 30 s later, and warned that an admin had let in a device whose keys are in no store.

With the deadline lifted, the save had still not come after 20 minutes. The second admin revoked the copied one, said `done` and dropped its warning. It had no head of the writer's.
The writer said that its epoch was abandoned, and that the stores had gone back.

**Cause.** The chain names a joiner's papers by their hash, and a copy had overwritten their entry. Only the joiner published that again. Others took it for spread, since
the keys had changed since its enrolment. But nobody can read the joiner's log without those papers.

**Fix.** A first try did not count a carrier for its own papers. Two joiners could then carry each other's, with the same result. Now, behind a forked sponsor, papers count as spread only in the
log of a device from an earlier epoch. Any other device that holds them carries them itself.

**Tests.** `an_enrolment_that_only_joiners_carried_into_the_next_epoch_is_carried_again`. The admin that misses them must be a new one, since letters bring the papers to the others.
