# A stalled copy publishes files before their rules come

**Found by.** The model that fixed [the ordinary case](copying-a-project-publishes-its-ignored-files.md).

**How it showed.** A `sync` in the middle of a copy saves a file whose rule has yet to arrive.

**Cause.** Take two stories that are equal until a file is written. In one its user wants it saved. In the other a rule for it follows after a time T.
A device that saves the first within any bound saves the second too, for a T above that bound. The same holds for a rule file that is deleted or
taken back, by its user or by a program that then stalls.

**Attempt.** A new folder waits for up to 15 s while it grows, [also in its ignored parts](copy-through-an-ignored-folder-counts-as-paused.md) and
[with no `run`](sync-during-a-copy-publishes-ignored-files.md). Rules that go count for 11 s. What is left is the case above: in the test, `sync` has returned before the rule is written,
and a `sync` that saved nothing would fail the first story.

**A second attempt** kept a deleted rule file in force for as long as it covers something. That would end the leak of a stalled `rm -r`, but not this case's. Deleting the file then lifts no rule, and `sync`
exits 75 until another is saved there: 5 of the 8 cases that were run, each of which deletes its rules on purpose, failed. It was undone.
To wait for as long as a new folder grows was not built. A folder with a busy log, or a camera's frames, would then never be saved.

**What is done instead.** When the rules change, `sync` and `status` name two kinds of file, for a day. One is newly ignored, and only this device has saved it, within the last day. The other is about to be sent,
and a deleted rule file named it. So a user who meant either is told too. Each change of the rules reads the catalogue once.

**Test.** [The case of this name](../../tests/cases/ignore-rules/stalled-copy-publishes-files-before-their-rules.py).
