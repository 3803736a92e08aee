# A killed mount forgot what it had seen

**Found by.** A tester, a model, with drawn saves, renames and kills.

**How it showed.** After a kill, a save made a conflict copy of the version that its user had just read or written. Seven of 40 runs with kills had one.

**Cause.** What was seen reached the spool only about once a second.

**Fix.** It is written at the first read, and with each change.

**Cost.** One more write to the spool's database, with no sync, for each of those.

**Test.** [`killed-mount-forgets-what-it-has-seen`](../../tests/cases/mount/killed-mount-forgets-what-it-has-seen.py).
