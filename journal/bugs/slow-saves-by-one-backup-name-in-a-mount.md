# Slow saves by one backup name can go wrong in a mount

**Found by.** A tester, a model, with 60 drawn runs of saves over a colleague's unseen versions.

**How it showed.** Two runs still fail after the other fixes. Both save two files with `mv FILE old; echo text > FILE; sleep 1; rm old`.
One also has a rename and a kill, and left an unseen version in no folder, both times that it ran. The other has a store that takes 500 ms,
and made a conflict copy of the user's own last save.

**Cause.** It is not known. Fifteen shorter scripts with those steps showed neither.

**Open.** It has no test, and no fix was tried.
