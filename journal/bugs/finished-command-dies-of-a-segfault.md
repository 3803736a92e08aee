# A command that had finished died of a segmentation fault

**Found by.** One `sync` in a run of all cases on a crowded machine. It had printed its result, and exited with signal 11.

**Cause.** The kernel's log put the fault in glibc's `pthread_detach`, on the main thread. `shutdown_background` tells every
thread of the runtime to end, and detaches each at that very moment. By reading, glibc marks a thread as detached and then reads its
record, which the thread may have freed in between.

**Options.** Forgetting the runtime has no such race, but tasks would go on writing while the error is printed. A plain drop
waits for ever on an unanswered prompt. `shutdown_timeout` joins the threads when all end in time, and otherwise detaches ones
that ended long before or are stuck. That was chosen.

**Tests.** None. The window is a few instructions wide, and nothing outside glibc can hold it open.
