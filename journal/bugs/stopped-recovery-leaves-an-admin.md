# A stopped recovery left a second admin

**Found by.** The tester of the local page, a model.

**How it showed.** The next recovery asked its user whether the device that she sat at should stay.

**Cause.** The first had enrolled an admin, and its keys went when it was stopped.

**Fix.** A file in the home marks each space whose recovery has not ended. The next one revokes what the kit has given this device since.

**Cost.** That recovery includes a revocation.

**Tests.** `crates/page/tests/keys.test.js`: "a recovery that is stopped and repeated". `another-recovery-hides-a-stopped-one` showed
that one mark for all spaces is not enough.
