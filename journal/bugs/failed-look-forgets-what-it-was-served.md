# A look that failed forgot what it had been served

**Found by.** A model, as a tester.

**How it showed.** A held-up put landed after `done`, and the admin ran `cranny revoke` again. The store served her that copy, and went out before the look ended.
`revoke` exited 0, and with the store back the lost device's live keys read the file.

**Cause.** A look kept its hits only in its result, which an error replaced. An earlier fix had made that an error of the command. But the command tries again,
and its second try passed over a store that was out, since such a store takes back no `done`.

**Options.** Recording each hit at once would need its epoch, which means a second table of up to 800,000 names. It would also begin sweeps beside the look's own.

**Fix.** A look collects its hits as they come. If it fails or is given up, it records their epochs as back on that store. That withdraws `done` until they are swept.
A program that is killed during the look records nothing, and has said nothing either.

**Cost.** None for a look that succeeds.

**Tests.** `second-revoke-forgets-what-a-store-served`, and `a_look_that_fails_or_is_given_up_forgets_nothing_that_it_was_served` in the simulator.
The same tester's `second-admins-done-misses-a-late-put` and `done-after-a-nap-misses-a-late-put` had been fixed by other changes, and are now tests too.
