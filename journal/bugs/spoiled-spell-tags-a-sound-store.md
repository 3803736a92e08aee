# A spell of spoiled downloads has a sound store tagged as blank

**Found by.** A model, as a tester of the core.

**How it showed.** One of two stores' downloads were spoiled for 15 s. A later revocation stayed `pending` until somebody said that the store was restored.

**Cause.** A marker that did not open was no sign, and a store with no sign is tagged for good. Tags, caveats and counts were read in the same way.

**Fix.** All of them go through `Reach::read_small`, which reports an outage unless [a trial](../unreadable-records.md) of 4 KiB passes.

**Test.** [The case](../../tests/cases/revoke/past-spell-of-spoiled-downloads-holds-a-cut-off.py), and drawn spells in `spoiled.rs`.
