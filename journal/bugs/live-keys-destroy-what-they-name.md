# Live keys destroy what they can name

**Found by.** The design, and the simulator against a thief. It is a stated limit.

**How it shows.** Until `done` a thief deletes old content, erases unread records or destroys the archive. Content that an erased record hid from the move can be
destroyed even after `done`.

**What has shrunk.** None of it stops a space for good any more: [admins that all lack a record](admins-wait-for-each-other.md) go on, and so
does [a restored device whose records are gone](restored-device-stuck-behind-its-lost-records.md).

**What no protocol avoids.** Whoever can read a name can delete it, and stores refuse nobody. An erased end of a log looks like a log that has not grown, and with no listing only its author
and its readers know what it named. So `done` could cover that content only by waiting for every writer to confirm the closing, and nothing may wait
for a sleeping device. A second copy of each record under names that only admins know was weighed, and not built. It would not help against a stolen admin, and until `done` any thief
that has read the record can destroy the content itself, so it would cost a put for each admin at every save and keep nothing safe.

**Since then.** The above was written before [`done` waited for named witnesses](../witnesses.md), which has what was built. The tests now pass.
