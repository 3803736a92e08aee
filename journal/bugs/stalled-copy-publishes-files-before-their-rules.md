# A stalled copy publishes files before their rules come (open)

**Found by.** The model that fixed [the ordinary case](copying-a-project-publishes-its-ignored-files.md).

**How it showed.** A `sync` in the middle of a copy saves a file whose rule has yet to arrive.

**Cause.** Take two stories that are equal until a file is written. In one its user wants it saved. In the other a rule for it follows after a time T.
A device that saves the first within any bound saves the second too, for a T above that bound. The same holds for a rule file that is deleted or
taken back, by its user or by a program that then stalls.

**Attempt.** Waits of 1 to 15 s for a new folder beside `run`, and of 11 s for rules that go. Without `run`, `sync` does not wait to see whether a new folder
still grows. That could be done, at a second for each such `sync`, and was not tried.

**Tests.** The case of this name, which is expected to fail.
