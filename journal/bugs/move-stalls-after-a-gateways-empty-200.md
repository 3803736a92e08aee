# A move stalls after a gateway's empty 200

**Found by.** A full test run, in which [the case of a gateway with a lost route](gateway-with-a-lost-route-destroys-files-in-a-move.md) had no `done` within 150 s. It then failed 8 runs of 9, on builds both
before and after e1d4399e. It used to pass, so this is a regression.

**How it showed.** With 30 files and a spell of 12 s, all five runs with 404 were `done` within 28 s. All five with 200 were still cut off, with 54 to 94 kB left to move where that was shown. Two advised `cranny store check`.

**Cause.** Not traced. The suspects are 74d92018, which repeats failed requests, and 0c4f3379, which changed what counts as a store's own answer.

**Open.** No fix was tried. The 200 now has a case of its own, with the same limits, which is expected to fail. It runs five spaces, so that it fails every time. It stops at the missing `done`, so it does not check for lost files until that comes.
