# writer-that-found-a-store-empty-never-says-done

**Found by.** The simulator: `faults` 4001000146 and 4001000556 at `cf04aa18`. A model traced them.

**How it showed.** A writer revoked its own phone, and found a wiped store empty. An admin ran `store restored` and reached `done`. The writer stayed at `cut off`,
and went on asking for `store restored` on an admin.

**Cause.** A device that is no admin cannot tell of a suspicion, so no admin can settle it. It lasted until all of its epochs were emptied. If the keys had
changed before the look, one of those was the newest, which no move was about to empty.

**Fix.** Such a suspicion lasts only while one of its epochs that a lost device held is not emptied. The admin that empties those looks at the place itself, and its
own suspicion holds every device back.

**Cost.** None.

**Tests.** The case of this name, which failed before the fix.
