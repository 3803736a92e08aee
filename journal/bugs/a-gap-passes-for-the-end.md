# A gap in a log passed for its end

**Found by.** The tester of known issues, a model.

**How it showed.** One lost or erased entry hid all later saves, while every device said `in-sync`. The kit's device, or an admin that was appointed later, said `done`, and a thief then read those saves.

**Cause.** Nobody asked beyond the first empty position. Only the admins of the time could read a tally, and only at the end of a move.

**Fix.** `logs/beyond.rs` asks beyond the ends, reads the tallies when there is a new admin, and publishes what it finds. A device that has the entries puts them back, and `done` waits until then. The look of a start stays owed until the logs have been read: with a short staleness the first round comes before that, and the next about 20 s later.

If no such device is left, the saves behind the gap stay unread. Applying them would let the closing claim the missing manifests, which a sleeper may still hold. Restating them would put a thief's edits under the admin's name.

**Cost.** Six positions of each writer's log at a start, hourly and before a closing, which takes a round trip more. A thief who makes a gap in its own log makes the user type `--without`.

**Tests.** `gap-in-a-log-hides-later-saves-unnoticed`, `gap-in-a-quiet-log-goes-unnoticed`, `kit-misses-saves-behind-an-erased-entry`, `later-admin-misses-an-erased-save`. The saves behind a gap have [since been brought in](saves-behind-a-gap-are-never-read.md).
