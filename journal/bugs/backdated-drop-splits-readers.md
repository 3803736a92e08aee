# Readers showed different files after a demoted admin's drop

**Found by.** The simulator, against a thief.

**How it showed.** A stolen admin dropped a live version around its demotion. A reader that saw the drop before the
closing lost the file. The closer got it only as a carried manifest, withheld it, and kept the file.

**Cause.** Whether the drop counted depended on when it was read, and it decided which files there are.

**Fix.** A drop takes effect only once its version is superseded, as all are that an honest admin drops. Until then it
waits, so the order of reading does not matter. The drops that a rewritten archive restates hold at once, since that
leaves out the successors. Having the reader take the closer's view again was not tried: it has forgotten the version.

**Cost.** One more look in the database for each superseded version. The two may still list different *earlier* versions,
and the earlier releases still obey such a drop. Nothing on the stores changes.

**Tests.** `a_drop_that_only_a_reader_saw_before_the_demotion_leaves_all_with_the_same_files`. The stock program signs no
such drop, so there is no case.
