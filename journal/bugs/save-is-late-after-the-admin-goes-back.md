# A save is late after the only admin and its store go back (open)

**Found by.** An admission in the project's own records.

**How it showed.** Both go back to before a change of keys. The admin saves, and a colleague that has the forgotten keys sees that after more than 30 s.

**Cause.** Several steps follow each other. In one simulated run with S = 3 s, a resting colleague noticed after 9 s and the admin heard of it 9 s later. It changed the keys
6 s after that, and the file had still not come 5 s later.

**Attempt.** A colleague that finds its keys forgotten now [polls quickly](../slack.md). It took up the new keys in 2 to 4 s, where another run had needed 13. That is not enough,
and the other waits were not shortened.

**Test.** `limit_a_save_is_late_after_the_admin_and_its_store_go_back_over_a_change_of_keys` in `crates/sim/tests/sim/restored_admins.rs`.
