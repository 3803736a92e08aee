# The simulator did not know what `undo` and `share` leave alone

**Found by.** `cranny-lab sim`: `thief` 320000133 and 320000159, and `faults` 310002969.

**How it showed.** An undo did not restore a version, another left one standing, and a link showed other bytes than were expected.

**Cause.** Both were the simulator's. In the two thefts a colleague had written a new file under the name that the thief had freed. `undo`
[spares such a file](undo-displaces-colleagues-new-file.md) and names it, but the checker still demanded the old one back. In the third, a
simulated user shared a conflict copy, which `cranny share` refuses.

**Fix.** The checker accepts an undo that gives way only if the record shows someone else's live file at that path, written since the
theft, and the undo names the path. A simulated user is refused a conflict copy as a real one is.

**Cost.** None to the product. `thief` 320000069, of the same sweep, has late news from another cause.

**Test.** The three seeds pass. `tests/cases/undo-displaces-colleagues-new-file.py` shows the rule on the real program.
