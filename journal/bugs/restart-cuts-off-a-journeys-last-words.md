# The page called a finished journey unfinished

**Found by.** The page's test "a laptop is paired, and emptied for a journey", on a loaded machine.

**How it showed.** After a journey that had succeeded, the page said "Cranny was stopped or locked before this had finished". A failure,
such as "STILL ON THIS DEVICE", could be replaced by the same words.

**Cause.** `run` starts afresh once a space has gone. If the journey outlasted the pause before that, it did so as soon as the result was
in the service's socket. The bridge that carries it on to the page is in the same process, and went with it.

**Fix.** The restart waits until the client of each command that cannot start over has hung up. The bridge hangs up only when the page has.

**Cost.** A client that does not hang up, such as a frozen tab, delays the restart by 10 s. A lock does not wait.

**Tests.** In `crates/page/tests/keys.test.js`, "the restart after a journey waits until the page has the result".
