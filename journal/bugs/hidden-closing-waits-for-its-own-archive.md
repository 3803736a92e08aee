# A hidden epoch's closing waited for its own archive

**Found by.** The simulator, once every admin had begun to write a manifest as soon as it is appointed.

**How it showed.** A stolen admin had closed the logs from an epoch that only a report led to. The kit's device lacked all earlier history, and said `done` while the old archive's pages were still under the old keys.

**Cause.** Such a closing was read only when its manifest was carried, which takes its predecessors. The first of those was in that closing's archive.

**Fix.** `accept_missed` reads a hidden epoch's closing whose manifest waits for others, unless its author is closed out already.

**Cost.** None.

**Tests.** `done_covers_an_epoch_of_which_only_a_lost_writers_report_is_left`, in the simulator.
