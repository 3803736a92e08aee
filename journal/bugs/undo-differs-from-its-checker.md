# The simulator did not know what `undo` and `share` leave alone

**Found by.** `cranny-lab sim`: `thief` 320000133 and 320000159, and `faults` 310002969.

**How it showed.** An undo did not restore a version, another left one standing, and a link showed other bytes than were expected.

**Cause.** Both were the simulator's. In the two thefts a colleague had written a new file under the name that the thief had freed. `undo`
[spares such a file](undo-displaces-colleagues-new-file.md) and names it, but the checker still demanded the old one back. In the third, a
simulated user shared a conflict copy, which `cranny share` refuses.

**Fix.** The checker accepts an undo that gives way only if all of this holds:

- The thief's live version has freed the path, and the undo names that version, by its two paths and its two times.
- Another document stays at the path, and none of its versions there was seen before the thief's.
- A colleague wrote one of them since the theft. The stolen device, those that its thief enrolled and their puppets are no colleagues.

A second reader, a model, found the first fix looser than the product's rule: it asked only for a named path, and for any later write there by another device.
A simulated user is refused a conflict copy as a real one is.

**Cost.** None to the product. `thief` 320000069, of the same sweep, has late news from another cause.

**Test.** The three seeds pass. `tests/cases/history/undo-displaces-colleagues-new-file.py` shows the rule on the real program.
