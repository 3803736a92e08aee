# A rule that was lifted on a new disk brought back a file that was deleted long before

**Found by.** The tester of the core under load, a model, by trying folders' features in a space that is older than its history period.

**How it showed.** A device ignored a folder that it had synced. A colleague deleted a file there, and its history was freed. The device's
home and folder were copied to a new disk, and the rule was lifted. Its untouched copy was saved as new for everyone. The same
happened to copies that were skipped as outdated, once they had been ignored for a pass.

**Cause.** `Examiner::shelved` wants the very stamp that was shelved, and a copy has another inode. No kept version is left to recognise
the file by, and `once_synced` leaves it out or is not asked, so `may_be_outdated` does not hold it back.

**Fix.** A file that a lifted rule uncovers gets its shelved record back if it has that size and time, and its bytes are then compared as for
any recorded file. One that has lost its time gets the record if it has the recorded bytes.

**Cost.** Such a file is read once. A `touch` of an ignored file does not outweigh a colleague's deletion.

**Not covered.** An older version than the shelved one that has lost its time: by its bytes alone it could be the user's own going back. And a copy that was skipped as outdated before it was ignored, which has no record to shelve.

**Tests.** In `tests/cases`: `lifted-rule-on-moved-disk-revives-freed-files` and `lifted-rule-publishes-copy-without-its-time`.
Open: `lifted-rule-publishes-older-copy-without-its-time`.
