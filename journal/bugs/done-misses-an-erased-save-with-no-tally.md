# `done` misses an erased save that has no tally yet

**Found by.** The model that built [tallies](../witnesses.md#erased-saves).

**How it shows.** A writer's `run` is killed as soon as `sync` has returned. The only admin's thief erases that record, which nobody has read. The kit's device then says `done`,
and the thief's live keys open the file. The real program did so in three runs of three.

**Cause.** The tally follows the save, and the kit's a second later.

**Attempt.** In `put_each_queued`, a manifest that had landed counted as saved only once the admins' and the kit's tallies were put. That took 25 lines. It left out spaces of over 16 devices
and homes that are short of requests, and it cost each save a round trip, and a put on each home for each admin and the kit. The pinned script stopped showing the bug, and the scripts on rates and round trips passed.
Five others failed:

| script | why |
|---|---|
| two in `checkers.rs`, on an erased write | They rest on this bug, and would need another way to lose a write. |
| `puts_that_a_store_turned_away_are_not_sent_again_under_revoked_keys` | Two records were put again after the revocation, probably the tallies. |
| `helpers_split_a_move_and_do_nothing_twice` | Four of 300 blobs were moved twice. Not traced. |
| `an_admin_that_gives_a_closing_up_asks_for_what_it_held_though_no_manifest_waits` | Not traced. |

It changes every save, and there was no time to trace those or to run the cases, so it was not kept. Nothing here says that it cannot work. A tally that finds the stores full must not hold up a deletion.

**Fix.** `sync` returns only once the tallies are put, unless the stores are full. A command with no `run` already put them as it closed.

**What stays.** A save that `run` made by itself in the last second before it stopped, or the last minute in a large space.

**Tests.** The case `done-misses-an-erased-save-of-a-writer-killed-after-sync`, which failed before the fix. What stays is pinned by `limit_done_misses_an_erased_save_whose_writer_went_off_before_its_tally`.
