# A sleeper is led to a thief's stores, and `done` misses it

**Found by.** A model, reading the recorded limits.

**How it showed.** A stolen admin showed a sleeper two epochs on a store of its own. The sleeper saved there, and went on doing so after that admin's `done`.

**Cause.** A device reported an epoch only on its homes and on those of the epoch before. Both were the thief's.

**Fix.** It also reports on the homes of its pickup, where the other admins look.

**Cost.** A sleeper that wakes after a change of homes waits up to half a lease more, once in each epoch until its pickup has moved.

**Tests.** `a_sleeper_that_it_leads_to_its_own_stores_in_two_steps_is_not_left_there_by_done`.

**Left.** That report is only tried, since honest former homes may be full or off. None goes to a home that the thief has called destroyed.
