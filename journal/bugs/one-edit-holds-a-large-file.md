# One edit held a large file back for ten minutes

**Found by.** A reading of the code, by a model.

**How it showed.** A file above 4 MiB that was edited once, late in a long upload, stayed queued for as long again.

**Cause.** It had to hold still for as long as the spoiled upload had taken, and that included any outage or suspend.

**Fix.** One upload counts for at most 16 s. Only further failures double the wait (`crates/folder/src/setbacks.rs`).

**Cost.** A file that keeps changing every few minutes spoils up to six more uploads before its wait is long enough.

**Tests.** `one_edit_late_in_a_long_upload_does_not_hold_the_file_for_as_long_again`. No case shows it on the program.
