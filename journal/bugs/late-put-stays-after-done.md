# late-put-stays-after-done

**Found by.** The project's own review of its tests, by a model, and the simulator's excuse `PutOnItsWay`.

**How it showed.** A blob, log entry or commit under the old keys lands after the move has deleted its name. `done` stayed,
and so did the object, until its writer ran again, which a dead one never does. The first release had at least withdrawn
`done` for a commit.

**Cause.** Only a put's own writer ever deleted its name again.

**Fix.** The admin that finishes a move notes so on disk. It looks for the commits after 10 s and at doubling ages, and 16
minutes after the move it asks every store for every name. Every admin's hourly look, and each `sync`, asks for the commits too.
`done` is withdrawn until what they find is swept.

The landing itself cannot be stopped: a store refuses nothing, and a writer that is gone cannot say what it had sent. Holding
`done` for 16 minutes was weighed. Any device may have such a put on its way, so every revocation would wait, and the store's
contract gives no bound that would make the answer true even then. A blob or entry that lands later than that still stays until its
writer runs or an admin is revoked.

**Cost.** One more get for each name of a move, once, at the lowest urgency. One more get for each home and emptied epoch at each look.

**Tests.** In `crates/sim/tests/sim`: `a_put_that_lands_after_done_is_deleted_though_its_writer_never_runs_again` and
`a_commit_that_lands_after_done_withdraws_it_until_the_revoker_has_deleted_it`, in place of the `limit_` test that pinned the stay.
`a_blob_that_lands_long_after_done_is_deleted_while_its_writer_is_off` covers the next paragraph.

**Later puts.** One that landed after the look at 16 minutes stayed for good. Now the looks go on, each after eight times the last interval, so a year costs each admin five more.
A put that is late by some time stays for at most about eight times as long, if an admin runs.

**Why it can land at all.** A put has no condition, so a store takes it whatever was deleted before. A run in which the network still holds a dead writer's put, and one in which that
was never sent, give every get the same answer. So a rule that says `done` in the second says it in the first.

**Later.** A move now also asks for every name of the earlier epochs whose look at the last age is still owed, so a later `done` covers such a put
(`a_later_done_looks_for_a_put_that_landed_after_the_last`). In a stream of revocations, each thus repeats the looks of the last 16 minutes, [from its request on](../recent-epochs.md).
