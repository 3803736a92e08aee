# A spoiled blob on a full drive holds `done` up

**Found by.** A tester, a model.

**How it showed.** A drive for content only was over its quota, and one blob on it had a flipped bit. `store remove` never ended, nor did a later revocation, though the home had room for all.

**Cause.** [Bad answers count](proxy-that-spoils-large-downloads-destroys-files-in-a-move.md) only between two downloads of a trial object, which that store must take. Before that rule, both commands ended.

**Fix.** None was tried. A sound blob of at least that size on the same store could serve as the trial.

**Cost.** None.

**Tests.** `tests/cases/spoiled-blob-on-a-full-drive-holds-done.py`.
