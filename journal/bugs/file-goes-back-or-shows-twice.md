# A file went back, or showed twice (open, not reproduced)

**Found by.** [An independent check](../independent-check-of-format-3.md) by a model, and the folder's random test, in seed 9101193 at `31cf50c`.

**How it showed.** A path had older bytes for 2 s when a rename crossed an edit. In the test, a device had one file under its name and as a conflict copy.

**Attempt.** The seeds 9101100..9101370 pass now, which proves little, since a seed holds only at its commit. `Round::has_taken_its_name` guards against
a change to such a copy. With real programs, renames and touches crossed the edits of twelve files, and a third device was read every 10 ms. It showed no older bytes.

**Cause.** Not known. [A late middle version](late-middle-version-brings-an-older-text-back.md) also brought an older text back, and may have been it.

**Tests.** None shows it.
