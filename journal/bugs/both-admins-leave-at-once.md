# both-admins-leave-at-once

**Found by.** The README's known issues named it. A model wrote the case.

**How it showed.** A person's two admin devices ran `travel` at once. Both exited 0, and only the kit could open the space.

**Cause.** Each looked for the other's keys long before it destroyed its own.

**Fix.** `travel` and `forget` put a flag, wait S, and look again, counting no device that has a flag (entry/departure.rs). Both may
refuse. A flag is deleted on a refusal, or else at the next sync.

**Cost.** S more for each space, and one small object that stays. A device that was killed in between is not counted on until it syncs.
The race remains on full stores, which take no flag, and with an older program.

**Tests.** The case `both-admins-leave-at-once`.
