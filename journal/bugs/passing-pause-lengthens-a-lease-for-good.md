# A passing shortage of requests lengthens a device's lease for good

**Found by.** A model that reran the case `restore-during-store-remove-leaves-a-gap`, which began to fail on 8 of 15 runs.

**How it showed.** A store asked for pauses during `store remove`. Later, with the store well, `recover` timed out after 90 s with no file. It looked like a hang,
and was first blamed on the restore in that story. With a longer limit it ended after 88 to 152 s. Each drain took 27 to 71 s, where it should take 6.

**Cause.** A device times three requests when it makes or moves its pickup, and announces a lease of four round trips. An announced lease never falls. It holds up that device's
`cut off`, and every drain. The timing took in the device's own waits for a store that was short of requests. Since upkeep's looks are spaced out after a shortage, a move of
the pickup measured 8 s and more. A `join`, `create` or `recover` that met pauses had the same fault before that.

**Fix.** The requests go with a renewal's urgency, and one that met a refusal is not counted. A store that stays short is covered by the slow lease, which ends.
A move of the pickup that a command waits for is no longer spaced out as upkeep is.

**Cost.** None. A lease that was announced already stays: `cranny revoke` that device, and let it join again.

**Tests.** `pause-during-a-join-slows-every-later-revocation`, which fails without the fix, and the first case.
