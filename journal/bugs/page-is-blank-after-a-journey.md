# The page was blank after a journey

**Found by.** A test of the page, which failed once on a loaded machine.

**How it showed.** After Travel, the page stayed blank. With each of its files delayed by up to 0.3 s, that happened in 8 runs of 10.

**Cause.** Both the program and the page start afresh after a journey, so that no name stays in memory. The page loaded as soon as the user had closed
the result. The program restarts about 1.5 s after the space has gone, and that cut the load short.

**Options.** Handing the listening socket to the new process would not save the answers that are under way. Telling the page whether a restart is due
needs a new message, and the answer can change while a space is mounted.

**Fix.** The page loads afresh once the program is back. None of 10 runs failed with the same delays.

**Cost.** If the program does not restart, as when another space is mounted, the page keeps its memory for 20 s longer.

**Tests.** `crates/page/tests/keys.test.js`: "the page loads afresh only once the restart after a journey is over".
