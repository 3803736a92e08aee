# A gateway's empty answer is taken for an undelete

**Found by.** A full test run, in which [the case of a gateway with a lost route](gateway-with-a-lost-route-destroys-files-in-a-move.md) failed. It then failed 1 run of 14, and 2 of 40 shorter ones stalled.

**How it showed.** After half a minute of a gateway's empty answers, `revoke` stayed at `pending`, and `sync` said that the credential could undelete. It could not.

**Cause.** The trial counted any answer but a refusal as a yes, and a power that was once seen is never forgotten. One of the gateway's empty 200s met a trial.
The first guess, that a put had been acknowledged and lost, was wrong: only 204 acknowledges one.

**Fix.** A plain store undeletes with 204. An empty 200 is now a failure, so the trial is made again.

The trial of listing had [the same fault](gateways-empty-answer-is-taken-for-a-listing.md).

**Test.** [The case of this name](../../tests/cases/credentials/gateways-empty-answer-is-taken-for-an-undelete.py).
