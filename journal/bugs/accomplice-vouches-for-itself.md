# The thief's admin vouched for itself

**Found by.** The tester of revocation, a model.

**How it showed.** A writer's `revoke --since` waited for an admin's word on a stranger. The stranger, an admin, gave
it, and the writer said `done`.

**Cause.** Any admin's request cleared the strangers.

**Fix.** The word of a device that would have gone along counts only on that device.

**Cost.** If every admin was let in by the lost device after the moment, the writer's `done` waits for an admin from
the recovery kit.

**Tests.** The case `accomplice-vouches-for-itself`.
