# Another test's child passed for a program with the file open

**Found by.** A run of the tests under load.

**How it showed.** `a_file_that_is_opened_during_the_download_stays` failed once, with both texts kept. Beside four
threads that start programs, it failed 7 times in 300.

**Cause.** Between fork and exec, a child holds every file that any test is writing. The download that was taken back
seemed to have a writer, so it was kept as `.local-1`, as it should be.

**Fix.** Tests start programs through `quirks::run`, during which nobody asks about writers. The same stress then failed
0 times in 300.

**Cost.** None. Cranny itself starts only rclone, and the same moment there would leave a spare copy.

**Tests.** In `crates/folder/src/tests/in_use.rs`: that one, unchanged.
