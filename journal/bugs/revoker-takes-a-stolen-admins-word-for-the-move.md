# A revoker takes a second stolen admin's word for the move

**Found by.** A model, reading the recorded limits.

**How it showed.** A stolen admin said that it had finished another device's move and asked for every name. The admin that had revoked that device said `done`, with its blobs still there.

**Cause.** Any admin's word for the full look counted. A helper's did not, since the finisher looks.

**Fix.** An admin that asked for a revocation makes the full look itself if another finished the move. If no closing holds those epochs, it first changes the keys.

**Cost.** That `done` comes one full look later.

**Tests.** `the_revoker_looks_for_itself_when_a_second_stolen_admin_calls_the_move_finished`.

**Left.** Devices that did not ask, or are no admins, go by any admin's word, as all do in format 2. [No look stops a thief that puts the blobs back](../what-no-store-prevents.md#a-second-thief).
