# The second user of an invite got in, and the first did not

**Found by.** The tester of the client, a model, following the first steps with the inviter's device off.

**How it showed.** A colleague used an invite, and was told that the request stood. Another device used the same code later. At the
inviter's next sync that one was let in and fetched every file, and the colleague was refused.

**Cause.** `request_entry` reads only the sponsor's answer. `send_request` then puts its request over another device's that is waiting at
the same name. Reading that name first would stop the stock client, though not a changed one.

**Fix.** A device reads the request's name before it asks, or sends a request that was held up, and stops if another device's waits.
The look was first inside `request_entry`. That shifted the simulator's schedules onto two failures that other seeds show without it too
(`SCRIPT_SEEDS=16`, with `a_restored_admin_does_not_reuse_the_number_of_a_commit_that_a_thief_erased` and
`what_only_a_read_only_device_was_shown_reaches_all_once_its_author_is_revoked`). Those are not traced, and the simulator's joins make no such look.

**Cost.** One more round trip in a join. With no conditional put, either of two requests within a few seconds may win, and a
changed program that has the code can still put over the first.

**Tests.** The case of this name, which failed before the fix.
