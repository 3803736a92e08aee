# A woken admin said `done` while its request lay in an emptied epoch

**Found by.** The simulator, on seed 31 of `a_second_recovery_that_missed_the_first…`, traced by a developer, a model.

**How it showed.** The revoked device's keys opened a log entry at the moment of that admin's `done`.

**Cause.** A request to revoke is put even in an epoch that looks abandoned, since a vandal may have emptied it. The admin then learnt that the others had finished, and took their word before it had deleted its entry.

**Fix.** Such an entry, like the bell that announces it, is listed as litter before it is put, and its writer's `done` waits until it is gone.

Seed 92 showed a hang beside it. The woken admin forked, and its reset hid the kit's, so another admin's alarm of an earlier recovery came back for good. An alarm that the kit has ended is now forgotten.

**Cost.** None. The other devices cannot know of that entry, which is a [late put](late-put-stays-after-done.md) to them.

**Tests.** `an_admin_that_wakes_in_an_emptied_epoch_says_no_done_while_its_request_lies_there`, in `crates/sim/tests/sim/recovery.rs`.
