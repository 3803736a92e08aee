# `restore` exited 0 and did nothing while a brake held the damage

**Found by.** The tester of folders and the tester of the manual's steps, models.

**How it showed.** After `rm -r` of 30 files it said that nothing had to change.

**Cause.** It planned from the catalogue, which the held changes had not reached.

**Fix.** Held deletions inside the path are fetched again first, and reported. With held overwrites or an open database
there, it refuses and says why, since those bytes are in no history.

**Cost.** None.

**Tests.** The cases `restore-of-deleted-folder-does-nothing`, `restore-ignores-held-damage`.
`a_restore_brings_back_held_deletions_only_where_it_is_asked_to`.
