# An admin heard the first of two cards late

**Found by.** The simulator, with seed 2703103276 of `faults --lenders` at c26adba8. A model traced it.

**How it showed.** Three cards were used while the admin was paused. Seconds after all three revocations were done, the admin heeded the first card,
and revoked a device that its device had let in.

**Cause.** A card may give a moment that takes such a device along. But later alarms had replaced the first card's, and the admin read its request
only at the next look, 20 s on. The simulated user had finished by then.

**Fix.** After a new alarm, an admin reads every card's request at once.

**Cost.** None.

**Tests.** The case of this name, which failed before the fix.
