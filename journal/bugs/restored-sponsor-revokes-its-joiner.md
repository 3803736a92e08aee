# restored-sponsor-revokes-its-joiner

**Found by.** The simulator: `faults --lenders` 313000243 at `d140b296`.

**How it showed.** A device came back from a journey by an invite, and its former entry was revoked later. Its sponsor's disk then went back to a backup
from the middle of that join, and revoked the new entry unasked.

**Cause.** The backup had the invite as enrolled and not answered. The gate ends an invite when its user's device is revoked, and `refuse` in
entry/sponsor.rs revokes a joiner whose papers are out.

**Fix.** It reads the logs first, and leaves alone a joiner that has written: that one has its keys, and is a member like any other. One that
was answered and has written nothing yet is still revoked, and must join again.

**Cost.** A refusal of an enrolled joiner waits for the run's first reading of the logs.

**Tests.** `a_restored_sponsor_does_not_revoke_a_joiner_that_it_has_forgotten_answering` in the simulator.
