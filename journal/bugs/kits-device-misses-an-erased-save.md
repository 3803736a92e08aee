# The kit's device says `done` over an erased save

**Found by.** A model, reading the recorded limits.

**How it showed.** A writer saved and went off, and the only admin's thief erased that entry. The admin that the kit let in said `done`, and the thief still read the file.

**Cause.** A writer put its tally only for the admins of that moment, and an only admin put none.

**Fix.** Every writer that is not alone also puts one for the kit, which reads them after its drain and hands them to the new admin. A writer puts its tally
again for each new admin, until a closing holds those saves.

**Cost.** One more put on each home for each tally, in the background. It waits while requests are scarce. The scenario of `eight_devices…` failed on
23 of seeds 1 to 80 with that put made at once, and on 23 without it, so that script passes largely by its draw. A recovery makes one more read for each writer.

**Tests.** The case of this name, `the_kits_device_waits_for_a_writer_whose_save_was_erased` and `a_new_admin_is_told_of_saves_that_no_closing_holds`.

**Left.** A writer that goes off between a save and its tally is not waited for (`limit_done_misses_an_erased_save_whose_writer_went_off_before_its_tally`). Putting the tally
before `saved`, or a mark that saves are under way, would end that. Neither was built.
