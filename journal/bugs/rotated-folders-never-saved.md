# Rotated folders could never be saved

**Found by.** The tester of stress, a model.

**How it showed.** Every sync ended with "Too many changes for one save".

**Cause.** All moves into one another's places went in one manifest, though most chains were independent.

**Fix.** Each chain is a knot of its own, and a job holds at most 5,000 changes. A longer chain is saved in parts,
from its free end.

**Cost.** Colleagues may see a rotation in parts. A closed ring of moves still needs one manifest.

**Tests.** In `tests/cases`: `rotated-folders-never-saved`. In `crates/folder/src/tests`: `halves.rs`.
