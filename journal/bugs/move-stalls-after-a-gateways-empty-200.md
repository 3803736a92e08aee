# A move stalls after a gateway's empty 200

**Found by.** A full test run, in which [the case of a gateway with a lost route](gateway-with-a-lost-route-destroys-files-in-a-move.md) had no `done` within 150 s. It then failed 8 runs of 9.

**How it showed.** With 30 files and a spell of 12 s, the move stuck with 54 to 94 kB left. The diagnostic log had "a store's staleness bound was raised" again and again, each with a rotation.

**Cause.** The client believed an empty answer if the witness was then served and one more get was empty too. With one gateway of three at fault, that is about one get in twenty.
So deleted objects seemed to be served, and so did one of the 16 fresh names that tell a stale store from a thief. The bound doubled for as long as the spell lasted, and every wait grew with it.
Before 74d92018 repeated failed puts, those 16 names were probably never all put, which hid this.

**Fix.** An object counts as empty only after twelve such answers in a row, and then the witness. That also ends false findings of a wiped store and of a lost pickup, which the same logs showed.
Comparing the fresh names' bytes would have mended only the stall. An object that really is empty now costs 14 gets.

**Test.** [The case of this name](../../tests/cases/stores/move-stalls-after-a-gateways-empty-200.py), with its limits as they were. No file was lost in its five spaces.
