# A spoiled blob on a full drive holds `done` up

**Found by.** A tester, a model.

**How it showed.** A drive for content only was over its quota, and one blob on it had a flipped bit. `store remove` never ended, nor did a later revocation, though the home had room for all.

**Cause.** [Bad answers count](proxy-that-spoils-large-downloads-destroys-files-in-a-move.md) only between two downloads of a trial object, which that store must take. Before that rule, both commands ended.

**Fix.** If the store has no room for the trial, a home takes it. That shows only this device's side of the way, so the answer must also have the full length of the piece.

**Cost.** A piece that is cut short on a full store still holds `done` up, until there is room or the store is declared destroyed. A gateway of that full store alone which changes bytes and keeps their number would be believed.

**Tests.** `tests/cases/revoke/spoiled-blob-on-a-full-drive-holds-done.py`.
